"""The units of each beam that minimums need, and those that are spare for a waiting user."""

from dataclasses import dataclass
from functools import cached_property, lru_cache

import numpy as np

from .ranks import Ranks
from .tables import EPOCH_MS, UNITS_PER_BEAM, sum_windows
from .terms import compute_minimums_bps, list_admission_periods, select_acknowledgements

# A freed unit must serve a waiting minimum within this time to count as needed.
TRANSFER_EPOCHS = 5
MAX_MAP_LEAD_MS = 45
MAX_RADIO_DELAY_MS = 5
HOLD = ["user", "access_node", "beam"]


def sum_intervals(row_indexes, grants, values, shape):
    """Returns a matrix in which each grant adds its value to its epochs of one row."""
    changes = np.zeros((shape[0], shape[1] + 1), np.int64)
    for sign, epochs in (1, grants.start_epoch), (-1, grants.end_epoch):
        np.add.at(changes, (row_indexes, epochs.to_numpy().clip(0, shape[1])), sign * values)
    return changes.cumsum(axis=1)[:, :-1]


def select_beam(grants, beam):
    return grants[(grants.access_node == beam[0]) & (grants.beam == beam[1])]


def add_hold_starts(grants):
    """Adds `hold_start`, since when the user of each row has had units on its beam."""
    grants = grants.sort_values([*HOLD, "start_epoch"])
    previous_ends = grants.groupby(HOLD).end_epoch.cummax().groupby(
        [grants[column] for column in HOLD]).shift()
    is_new = ~(grants.start_epoch <= previous_ends)
    return grants.assign(hold_start=grants.start_epoch.groupby(is_new.cumsum()).transform("first"))


def count_announced_units(users, units, grants, periods):
    """Returns, per epoch, the `units` whose user's release could not have reached its map."""
    counts = np.zeros(units.shape[1], np.int64)
    releases_ms = periods.release_ms[periods.release_ms <= (len(counts) - 1) * EPOCH_MS]
    for user, release_ms in releases_ms.items():
        epoch = int(-(-release_ms // EPOCH_MS))
        rows = grants[(grants.user == user) & (grants.start_epoch < epoch)
                      & (grants.end_epoch >= epoch)]
        delays_ms = (rows.received_ms - rows.sent_ms).clip(upper=MAX_RADIO_DELAY_MS)
        if (release_ms + delays_ms > epoch * EPOCH_MS - MAX_MAP_LEAD_MS).any():
            counts[epoch] += units[np.searchsorted(users, user), epoch - 1]
    return counts


@dataclass
class BeamLoad:
    """Each matrix has a row for each of `users`, and a column for each epoch."""

    users: np.ndarray
    units: np.ndarray  # Those that the minimum needs at the granted modulation.
    surplus_units: np.ndarray  # Those of `units` that concurrent claims on other beams replace.
    is_admitted: np.ndarray
    is_waiting: np.ndarray  # Admitted, with grants on running nodes for less than the minimum.
    free_units: np.ndarray  # By epoch.
    announced_units: np.ndarray  # By epoch: those of users that released after its map was sent.

    @cached_property
    def recently_freed_units(self):
        """By epoch: those that minimums stopped needing in the last `TRANSFER_EPOCHS`."""
        losses = (-np.diff(self.units, prepend=0)).clip(0).sum(axis=0)
        return sum_windows(losses, TRANSFER_EPOCHS + 1)

    def get_own_units(self, user, epochs):
        return self.units[self.users == user, epochs].sum(axis=0)


class BeamLoads:
    def __init__(self, history, network):
        self.network = network
        self.ranks = Ranks(history)
        admissions = select_acknowledgements(history)
        rates_bps = admissions.groupby("user").min_rate_bps
        changes = admissions[rates_bps.transform("min") < rates_bps.transform("max")]
        self.changing_rates_bps = {
            user: compute_minimums_bps(rows.itertuples(), network.epoch_count)[1]
            for user, rows in changes.groupby("user")
        }
        admissions = admissions[rates_bps.transform("max") > 0]
        self.admissions = admissions.drop_duplicates("user").set_index("user")
        self.periods = list_admission_periods(history)
        self.period_indexes_by_user = self.periods.groupby("user").indices
        grants = history.grants
        is_held = (grants.adopted == 1) & (grants.rate_bps > 0)
        is_held &= grants.end_epoch > grants.start_epoch
        has_minimum = grants.user.isin(self.admissions.index)
        is_floor = is_held & has_minimum & (grants.origin != "protection")
        self.grants = add_hold_starts(grants[is_floor])
        self.indexes_by_beam = self.grants.groupby(["access_node", "beam"]).indices
        self.indexes_by_user = self.grants.groupby("user").indices
        is_first_unit = (grants.origin == "restore") & (~has_minimum | (grants.unit_count == 1))
        self.first_unit_claims = grants[is_held & is_first_unit]
        self.best_effort_grants = grants[is_held & ~has_minimum]
        self.get_unshared_units = lru_cache(64)(self.count_unshared_units)
        self.get_load = lru_cache(64)(self.compute_load)
        self.get_first_units = lru_cache(64)(self.count_first_units)

    def select_periods(self, users):
        indexes = [index for user in users for index in self.period_indexes_by_user.get(user, [])]
        return self.periods.iloc[indexes]

    def sum_by_user(self, users, grants, column):
        shape = len(users), self.network.epoch_count
        values = grants[column].to_numpy()
        return sum_intervals(np.searchsorted(users, grants.user), grants, values, shape)

    def select_grants(self, users):
        return self.grants.iloc[[index for user in users for index in self.indexes_by_user[user]]]

    def select_preceding_grants(self, users, grants):
        """Returns the overlap of `grants` with holds on other beams that began just before theirs.

        An older hold does not count, because a fade can have made it useless.
        """
        holds = grants.groupby([*HOLD, "hold_start"], as_index=False).end_epoch.max()
        rows = self.select_grants(users).merge(holds, on="user", suffixes=("", "_own"))
        leads = rows.hold_start_own - rows.hold_start
        wins_tie = rows.access_node < rows.access_node_own
        rows = rows[leads.between(1, TRANSFER_EPOCHS) | (leads == 0) & wins_tie]
        rows = rows[rows.access_node != rows.access_node_own]
        rows = rows.assign(start_epoch=np.maximum(rows.start_epoch, rows.hold_start_own),
                           end_epoch=np.minimum(rows.end_epoch, rows.end_epoch_own))
        return rows[rows.start_epoch < rows.end_epoch]

    def compute_granted_bps(self, users, grants):
        rates_bps = self.sum_by_user(users, grants, "rate_bps")
        for node, rows in grants.groupby("access_node"):
            if self.network.node_faults[node]:
                has_failed = ~self.network.running_epochs[node]
                rates_bps -= self.sum_by_user(users, rows, "rate_bps") * has_failed
        return rates_bps

    def compute_load(self, beam):
        grants = self.grants.iloc[self.indexes_by_beam.get(beam, [])]
        users = np.unique(grants.user)
        min_rate_bps = self.admissions.min_rate_bps.loc[users].to_numpy()[:, None]
        periods = self.select_periods(users)
        if changing_users := self.changing_rates_bps.keys() & users:
            min_rate_bps = min_rate_bps.repeat(self.network.epoch_count, axis=1)
            for user in changing_users:
                min_rate_bps[np.searchsorted(users, user)] = self.changing_rates_bps[user]
        times_ms = np.arange(self.network.epoch_count) * EPOCH_MS
        ends_ms = times_ms + EPOCH_MS
        # A map precedes its epoch, so a release frees no unit of the epoch that contains it.
        is_present, is_admitted = np.zeros((2, len(users), len(times_ms)), bool)
        for index, row in zip(np.searchsorted(users, periods.index), periods.itertuples()):
            is_present[index] |= (row.request_ms <= times_ms) & (times_ms < row.release_ms)
            is_admitted[index] |= (row.time_ms <= times_ms) & (ends_ms <= row.release_ms)
        held_units = self.sum_by_user(users, grants, "unit_count")
        held_bps = self.sum_by_user(users, grants, "rate_bps").clip(1)

        def count_needed_units(rate_bps):
            limits = -(-rate_bps * held_units // held_bps)
            return (limits.clip(0, held_units) * is_present).astype(np.int16)

        units = count_needed_units(min_rate_bps)
        preceding_bps = self.compute_granted_bps(users, self.select_preceding_grants(users, grants))
        surplus_units = units - count_needed_units(min_rate_bps - preceding_bps)
        granted_bps = self.compute_granted_bps(users, self.select_grants(users))
        return BeamLoad(users, units, surplus_units, is_admitted,
                        is_admitted & (granted_bps < min_rate_bps),
                        UNITS_PER_BEAM - units.sum(axis=0),
                        count_announced_units(users, units, grants, periods))

    def select_first_unit_claims(self, beam):
        return select_beam(self.first_unit_claims, beam)

    def count_first_units(self, beam):
        """Returns, per epoch, the number of claims in `beam` of best effort or of one unit."""
        return self.count_holders(self.first_unit_claims, beam)

    def count_unshared_units(self, beam):
        """Returns, per epoch, the units beyond the minimums and one for each best-effort holder."""
        return self.get_load(beam).free_units - self.count_holders(self.best_effort_grants, beam)

    def count_holders(self, grants, beam):
        grants = select_beam(grants, beam).drop_duplicates(["user", "version", "start_epoch"])
        return sum_intervals(0, grants, 1, (1, self.network.epoch_count))[0]

    def compute_spare_units(self, user, beam, unit_rates_bps, start, end, excludes_announced):
        """Returns the spare units of `beam` in each epoch of a wait of `user`."""
        load = self.get_load(beam)
        epochs, previous_epochs = slice(start, end), np.arange(start - 1, end - 1).clip(0)
        spare_units = load.free_units[epochs] + load.get_own_units(user, epochs)
        # All units of a lower priority are spare, whenever it acquired them.
        leads = self.ranks.get_priority_leads(load.users[:, None], user, np.arange(start, end))
        spare_units += (load.units[:, epochs] * (leads < 0)).sum(axis=0)
        changes = load.units[:, epochs] - load.units[:, previous_epochs]
        rows = np.flatnonzero(changes.any(axis=1) & (load.users != user))
        changes, units, others = changes[rows], load.units[rows, epochs], load.users[rows]
        was_waiting, was_admitted = (
            mask[np.ix_(rows, previous_epochs)] for mask in (load.is_waiting, load.is_admitted)
        )
        is_higher = self.ranks.is_higher(others[:, None], user, np.arange(start, end))

        # What a lower rank acquires, except in a handover without a gap, passes `user` over.
        gains = changes.clip(0) * (was_waiting | ~was_admitted)
        units = units * (leads[rows] >= 0)
        acquired_units = np.minimum((gains * ~is_higher).cumsum(axis=1), units)
        passed_units = np.zeros_like(load.units[:, epochs])
        passed_units[rows] = acquired_units * ~is_higher
        surplus_units = load.surplus_units[:, epochs] * (leads >= 0) * (load.users != user)[:, None]
        spare_units += np.maximum(passed_units, surplus_units).sum(axis=0)

        completing_gains = gains * (is_higher & ~load.is_waiting[rows, epochs])
        awaited_gains = sum_windows(completing_gains[:, ::-1], TRANSFER_EPOCHS + 1)[:, ::-1]
        awaited_units = ((awaited_gains - completing_gains) * was_waiting).sum(axis=0)
        is_fading = unit_rates_bps[epochs] < unit_rates_bps[previous_epochs]
        withdrawn_units = ((-changes).clip(0) * load.is_admitted[rows, epochs]).sum(axis=0)
        withdrawn_units *= sum_windows(is_fading, TRANSFER_EPOCHS) == 0
        awaited_units -= sum_windows(withdrawn_units, TRANSFER_EPOCHS)
        # Units that no minimum held, as those of a restarted node, are spare at once.
        awaited_units = np.minimum(awaited_units, load.recently_freed_units[epochs])
        if excludes_announced:
            awaited_units = np.maximum(awaited_units, load.announced_units[epochs])
        return (spare_units - awaited_units.clip(0, load.free_units[epochs].clip(0))).clip(0)
