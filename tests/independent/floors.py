"""The floors that fill a beam in one epoch, and can therefore justify a preemption."""

from functools import lru_cache

import numpy as np
import pandas as pd

from .tables import EPOCH_MS, RESTORE_EPOCHS, get_epoch

# A terminal's release or new session reaches an access node within this time.
RESYNCHRONIZATION_EPOCHS = 10


def is_recent(time_ms, epoch, epoch_count=RESYNCHRONIZATION_EPOCHS):
    return not np.isnan(time_ms) and 0 <= epoch - get_epoch(time_ms) < epoch_count


def index_rows(table, columns):
    """Returns a function that selects the rows with given values of `columns`."""
    indexes = table.groupby(columns).indices
    return lambda key: table.iloc[indexes.get(key, [])]


def index_users(table):
    """Returns a function that lists the rows of a user."""
    select_rows = index_rows(table, "user")
    return lru_cache(4096)(lambda user: list(select_rows(user).itertuples()))


class HiddenFloors:
    """Floors that are no adopted grants. Each `count_` method returns their units by user."""

    def __init__(self, history, loads, parameters):
        self.loads = loads
        self.parameters = parameters
        self.host_faults = [
            fault
            for fault in history.faults.itertuples()
            if fault.node.startswith("terminal_host:") and fault.action in ("kill", "pause")
        ]
        grants = history.grants
        grants = grants[(grants.rate_bps > 0) & grants.user.isin(loads.admissions.index)]
        discarded = grants[(grants.adopted == 0) & (grants.origin != "protection")]
        self.select_discarded = index_rows(discarded, ["access_node", "beam"])
        self.select_floors = index_rows(history.floors, ["access_node", "beam", "epoch"])
        self.list_links, self.list_grants = (
            index_users(table[table.user.isin(history.floors.user)])
            for table in (history.links, history.grants)
        )
        self.get_unobserved_floors = lru_cache(1024)(self.find_unobserved_floors)

    def count_extra_units(self, rows, beam, epoch):
        """Limits `rows` to each minimum, and subtracts the adopted units."""
        sums = rows.groupby("user")[["unit_count", "rate_bps"]].sum()
        min_rates_bps = self.loads.admissions.min_rate_bps.reindex(sums.index)
        for user in self.loads.changing_rates_bps.keys() & set(sums.index):
            min_rates_bps[user] = self.loads.changing_rates_bps[user][epoch]
        limits = np.ceil(min_rates_bps * sums.unit_count / sums.rate_bps)
        load = self.loads.get_load(beam)
        adopted = pd.Series(load.units[:, epoch], load.users).reindex(sums.index, fill_value=0)
        return (np.minimum(sums.unit_count, limits) - adopted).dropna().clip(0)

    def count_discarded_units(self, beam, epoch):
        rows = self.select_discarded(beam)
        rows = rows[(rows.start_epoch <= epoch) & (epoch < rows.end_epoch)]
        return self.count_extra_units(rows.drop_duplicates(["user", "first_unit"]), beam, epoch)

    def find_unobserved_floors(self, beam, epoch):
        """Returns the minimums' units by user and the first units that only `floors` can show."""
        rows = self.select_floors((*beam, epoch))
        rows = rows[np.array([self.can_miss_map(user, beam[0], epoch) for user in rows.user], bool)]
        units = self.count_extra_units(rows[rows.first_unit == 0], beam, epoch)
        claims = self.loads.select_first_unit_claims(beam)
        claims = claims[(claims.start_epoch <= epoch) & (epoch < claims.end_epoch)]
        first_unit_count = len(set(rows.user[rows.first_unit == 1]) - set(claims.user))
        if units.sum() + first_unit_count > self.loads.get_load(beam).free_units[epoch]:
            return units.iloc[:0], 0
        return units, first_unit_count

    def can_miss_map(self, user, node, epoch):
        periods = self.loads.select_periods([user])
        release_ms = periods.release_ms[periods.request_ms <= epoch * EPOCH_MS].max()
        if np.isfinite(release_ms) and epoch >= get_epoch(release_ms) + RESYNCHRONIZATION_EPOCHS:
            return False
        return (
            self.has_host_gap(user // self.parameters.users_per_host, epoch)
            or any(self.has_link_gap(link, node, epoch) for link in self.list_links(user))
            or (self.parameters.has_radio_loss and self.has_adjacent_grant(user, node, epoch))
        )

    def has_host_gap(self, host, epoch):
        time_ms = epoch * EPOCH_MS
        return any(
            is_recent(fault.end_ms, epoch)
            or (is_recent(fault.start_ms, epoch, RESTORE_EPOCHS) and not fault.end_ms < time_ms)
            for fault in self.host_faults
            if fault.node == f"terminal_host:{host}"
        )

    def has_link_gap(self, link, node, epoch):
        """The floors of a node that was paused or cut off return with it."""
        if link.access_node != node or link.end_reason == "removed" or np.isnan(link.end_ms):
            return False
        faults = self.loads.network.list_faults(node, link.end_ms, link.end_ms)
        return is_recent(max((fault.end_ms for fault in faults), default=link.end_ms), epoch)

    def has_adjacent_grant(self, user, node, epoch):
        return any(
            grant.access_node == node
            and grant.unit_count > 0
            and get_epoch(grant.sent_ms) <= epoch + RESYNCHRONIZATION_EPOCHS
            and epoch < grant.end_epoch + RESYNCHRONIZATION_EPOCHS
            for grant in self.list_grants(user)
        )
