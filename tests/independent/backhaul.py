"""The limits of feeder links and gateways."""

from collections import defaultdict

import numpy as np
import pandas as pd

from .faults import get_node_indexes
from .tables import EPOCH_MS, find_runs, get_epoch, iterate_rows

# A killed access node loses the rows of its last epochs, and its grants outlast it.
LOST_ROW_EPOCHS = 20
GRANT_EPOCHS = 7


def sum_granted_rates(grants, epoch_count):
    """Returns the rate of each access node in each epoch."""
    grants = grants[grants.adopted == 1]
    first_epochs = np.maximum(grants.start_epoch, np.ceil(grants.received_ms / EPOCH_MS))
    grants = grants.assign(start_epoch=first_epochs.astype(int).clip(0))
    rates_bps = defaultdict(lambda: np.zeros(epoch_count, np.int64))
    columns = "access_node", "start_epoch", "end_epoch", "rate_bps"
    for node, start, end, rate_bps in iterate_rows(grants[grants.end_epoch > 0], *columns):
        rates_bps[node][start:end] += rate_bps
    return rates_bps


def find_leased_rates(leases, epoch_count):
    """Returns the rate of each pair of an access node and a gateway in each epoch."""
    rates_bps = defaultdict(lambda: np.zeros(epoch_count, np.int64))
    columns = "access_node", "gateway", "start_epoch", "end_epoch", "rate_bps"
    for node, gateway, start, end, rate_bps in iterate_rows(leases[leases.end_epoch > 0], *columns):
        held_bps = rates_bps[node, gateway][max(start, 0):end]
        np.maximum(held_bps, rate_bps, out=held_bps)
    return rates_bps


def find_backhaul_excesses(history, epoch_count):
    """Returns a row for each period in which a rate exceeds its limit."""
    if history.backhaul.empty:
        return pd.DataFrame()
    leased_bps = find_leased_rates(history.gateway_leases, epoch_count)
    rows = []

    def add_periods(is_exceeded, **keys):
        for start, end in find_runs(is_exceeded):
            rows.append(keys | dict(start_ms=start * EPOCH_MS, end_ms=end * EPOCH_MS))

    capacities_bps = history.backhaul.groupby("gateway").capacity_bps.first().dropna()
    for gateway, capacity_bps in capacities_bps.items():
        rates_bps = [rates for key, rates in leased_bps.items() if key[1] == gateway]
        add_periods(sum(rates_bps, np.zeros(epoch_count)) > capacity_bps, gateway=gateway)

    indexes = get_node_indexes(history)
    kills = history.faults[history.faults.action == "kill"]
    paths_by_node = history.backhaul.groupby("access_node").indices
    for node, granted_bps in sum_granted_rates(history.grants, epoch_count).items():
        paths = history.backhaul.iloc[paths_by_node.get(node, [])]
        add_periods(granted_bps > paths.feeder_bps.max(), access_node=node)
        if capacities_bps.empty:
            continue
        limits_bps, is_checked = np.zeros(epoch_count, np.int64), np.zeros(epoch_count, bool)
        for gateway, start, end in iterate_rows(paths, "gateway", "start_epoch", "end_epoch"):
            limits_bps[start:end] += leased_bps[node, gateway][start:end]
            is_checked[start:end] = True
        for name, start_ms in iterate_rows(kills, "node", "start_ms"):
            if indexes.get(name) == node:
                epoch = get_epoch(start_ms)
                is_checked[max(epoch - LOST_ROW_EPOCHS, 0):epoch + GRANT_EPOCHS] = False
        add_periods(is_checked & (granted_bps > limits_bps), access_node=node)
    return pd.DataFrame(rows)
