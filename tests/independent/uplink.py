"""The uplink of paired grants, by docs/network-model.md."""

from collections import defaultdict
from functools import lru_cache

import numpy as np

from .tables import get_epoch, get_next_epoch
from .terms import compute_minimums_bps

SLOT_COUNT = 100
MAP_DELAY_EPOCHS = 2
TOLERANCE_DB = 0.001
EFFICIENCIES = np.array([0, 1523, 2344, 3770, 6016, 8770, 11758, 14766, 19141, 24063, 27305, 33223,
                         39023, 45234, 51152, 55547])
THRESHOLDS = np.append(0, 10 ** ((2 * np.arange(1, 16) - 8) / 10))


def has_uplink_minimum(admissions):
    return any(getattr(row, "min_uplink_bps", 0) > 0 for row in admissions)


def get_channel(row):
    return row.cqi, row.bandwidth_mhz, row.uplink_ratio, row.uplink_block_snr_db


def list_modulations(channel):
    """Returns, by CQI, a unit's downlink and uplink rates, and a block's share of the power."""
    cqi, bandwidth_mhz, ratio, block_snr_db = channel
    rates_bps = (EFFICIENCIES * round(940 * bandwidth_mhz) // 100_000)[:cqi + 1]
    powers = THRESHOLDS[:cqi + 1] / 10 ** ((block_snr_db + TOLERANCE_DB) / 10)
    return rates_bps, rates_bps / ratio, powers


@lru_cache(4096)
def compute_floor_unit_rate_bps(channel, paired_bps, uplink_bps):
    """Returns the highest downlink rate of a unit at which a floor carries both directions."""
    downlink_rates, uplink_rates, powers = list_modulations(channel)
    if uplink_bps == 0:
        return downlink_rates[-1]
    block_counts = np.maximum(2 * (uplink_bps / (SLOT_COUNT * uplink_rates[1:]) + 1), 4)
    best_bps = uplink_rates[1:][block_counts * powers[1:] <= 1].max(initial=0)
    return downlink_rates[downlink_rates * uplink_bps <= best_bps * paired_bps * (1 + 1e-9)].max()


@lru_cache(4096)
def compute_slot_rate_bps(blocks):
    """Returns the optimum for `blocks`, tuples of a channel, a granted unit rate and a count."""
    # The Pareto front of the power and the rate of the blocks so far.
    powers, rates = np.zeros(1), np.zeros(1)
    for channel, granted_bps, block_count in blocks:
        _, block_rates, block_powers = list_modulations(channel)
        for _ in range(block_count):
            powers = np.add.outer(powers, block_powers).ravel()
            rates = np.add.outer(rates, block_rates.clip(max=granted_bps)).ravel()
            order = np.lexsort((-rates, powers))
            powers, rates = powers[order], rates[order]
            is_kept = (powers <= 1) & (rates > np.append(-1, np.maximum.accumulate(rates)[:-1]))
            powers, rates = powers[is_kept], rates[is_kept]
    return rates[-1]


@lru_cache(4096)
def carries_rate(ranges, rate_bps):
    """`ranges` has tuples of a channel, a granted unit rate, a first unit and a unit count."""
    counts = [np.bincount(np.arange(first, first + count) % SLOT_COUNT, minlength=SLOT_COUNT)
              for _, _, first, count in ranges]
    # A few blocks per slot usually suffice, and their optimum is far cheaper.
    for limit in 1, 4, 16, SLOT_COUNT:
        slots = np.clip(counts, 0, limit).T.tolist()
        total_bps = sum(
            compute_slot_rate_bps(tuple((*each[:2], count) for each, count in zip(ranges, slot)))
            for slot in slots
        )
        if round(total_bps) >= rate_bps:
            return True
    return False


class Uplink:
    """Of one user, from the rows of the table `uplink_coverage`."""

    def __init__(self, timeline):
        self.timeline = timeline
        self.channels = defaultdict(lambda: timeline.make_array(object))
        for row in timeline.coverage:
            channels = self.channels[row.access_node, row.beam]
            for epoch in range(timeline.epoch_count)[
                    get_next_epoch(row.start_ms):get_next_epoch(row.end_ms)]:
                channels[epoch] = get_channel(row)
        rows = [row._replace(min_rate_bps=row.min_uplink_bps) for row in timeline.admissions]
        self.min_rate_bps, _ = compute_minimums_bps(rows, timeline.epoch_count)

    def is_served(self, grants, epoch):
        primary = [grant for grant in grants if grant.origin != "protection"]
        if sum(grant.rate_bps for grant in primary) < self.timeline.min_rate_bps[epoch]:
            primary = [grant for grant in grants if grant.origin == "protection"]
        ranges = tuple(
            (self.channels[grant.access_node, grant.beam][epoch],
             grant.rate_bps / grant.unit_count, grant.first_unit % SLOT_COUNT, grant.unit_count)
            for grant in primary
        )
        return self.min_rate_bps[epoch] == 0 or carries_rate(ranges, self.min_rate_bps[epoch])

    def limit_unit_rates(self):
        """Lowers the timeline's unit rates to those of floors for the acknowledged terms."""
        minimums = np.zeros((self.timeline.epoch_count, 2), np.int64)
        sequence = None
        for row in self.timeline.admissions:
            if row.event == "admitted" and row.sequence >= (sequence or 0):
                start = 0 if sequence is None else get_epoch(row.time_ms)
                minimums[start:] = row.min_rate_bps, row.min_uplink_bps
                sequence = row.sequence
        for beam, channels in self.channels.items():
            rates_bps = self.timeline.unit_rates_bps[beam]
            for epoch in np.flatnonzero(rates_bps):
                rates_bps[epoch] = min(
                    compute_floor_unit_rate_bps(channels[epoch], *minimums[max(index, 0)])
                    for index in (epoch, epoch - MAP_DELAY_EPOCHS)
                )
