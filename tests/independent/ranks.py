"""The ranks and arrivals of the users with a minimum."""

import numpy as np

from .tables import EPOCH_MS, get_epoch, iterate_rows
from .terms import select_acknowledgements, select_changes

EPOCH_BITS = 32
# A map that preempts under a user's old rank can be for the epoch of the new rank, or the next.
RANK_DELAY_EPOCHS = 2
# A vehicle claims floors this long before it enters a tile or a cell.
MOVE_LEAD_EPOCHS = 20
# A customer that stays this close to its last entry makes no further one.
HYSTERESIS_KM = 0.1
EARTH_RADIUS_KM = 6371


def list_commanded_moves(external):
    """Returns the set of (user, epoch) in which an external terminal changed its position."""
    moves, positions = set(), {}
    rows = external.sort_values("time_ms", kind="stable")
    for user, time_ms, *position in iterate_rows(rows, "user", "time_ms", "lat_deg", "lon_deg"):
        if positions.get(user, position) != position:
            moves.add((user, get_epoch(time_ms)))
        positions[user] = position
    return moves


def is_within_hysteresis(positions, rank_epoch, epoch):
    """Returns whether a customer has stayed near its move of `rank_epoch` until `epoch`."""
    positions = positions.sort_values("time_ms", kind="stable")
    epochs = positions.time_ms // EPOCH_MS
    positions = positions[~epochs.duplicated(keep="last")]
    lat, lon = np.radians(positions[["lat_deg", "lon_deg"]].to_numpy(float)).T
    points = np.column_stack([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)])
    epochs = epochs[positions.index].to_numpy()
    start, end = np.searchsorted(epochs, [rank_epoch, epoch + 1])
    if not 0 < start < end or epochs[start] != rank_epoch or rank_epoch >= epoch:
        return False
    distances_km = EARTH_RADIUS_KM * np.linalg.norm(points[start - 1:end] - points[start], axis=1)
    return distances_km[0] > 0 and distances_km[1:].max() <= HYSTERESIS_KM


def find_unjustified_ranks(timeline, cells, commanded_moves):
    """Yields (start epoch, end epoch, None) if a rank falls without a release, increase or move.

    The new epoch must lie within 2 s of the move. In a stored history, a leader's change has the
    reason `no_capacity`, and can follow the move at any time.
    """
    cell_rows = [row for row in timeline.coverage if row.access_node in cells]
    ends = {(row.access_node, row.end_ms) for row in cell_rows}
    entries = [row for row in cell_rows if (row.access_node, row.start_ms) not in ends]
    tile_ends = {(row.tile, row.end_ms) for row in timeline.tiles}
    entries += [row for row in timeline.tiles if (row.tile, row.start_ms) not in tile_ends]
    move_epochs = [get_epoch(row.start_ms) for row in entries if row.start_ms > 0]
    starts = {(row.access_node, row.start_ms) for row in cell_rows}
    exit_epochs = (get_epoch(end_ms) for _, end_ms in ends - starts)
    move_epochs += [epoch for epoch in exit_epochs if (timeline.user, epoch) in commanded_moves]
    move_epochs.append(timeline.epoch_count)  # No table has the moves after the run.
    rank_epoch, min_rate_bps, sequence = None, 0, 0
    for row in timeline.admissions:
        if row.event == "released":
            rank_epoch = None
        if row.event != "admitted" or row.sequence < sequence:
            continue
        sequence = row.sequence
        epoch = get_epoch(row.time_ms)
        if rank_epoch is None or not 0 < row.min_rate_bps <= min_rate_bps:
            rank_epoch = row.admission_epoch or epoch
        elif row.admission_epoch > rank_epoch:
            rank_epoch = row.admission_epoch
            first, last = rank_epoch - MOVE_LEAD_EPOCHS, min(epoch, rank_epoch)
            if row.reason == "no_capacity":
                first, last = 0, epoch
            if not any(first <= move <= last + MOVE_LEAD_EPOCHS for move in move_epochs):
                yield epoch, epoch + 1, None
        min_rate_bps = row.min_rate_bps


class StepFunctions:
    """For each user, the value of its last row up to an epoch, or else that of its first row."""

    def __init__(self, users, epochs, values):
        users, epochs, values = (np.asarray(column, np.int64) for column in (users, epochs, values))
        order = np.lexsort((epochs, users))
        is_later_row = np.diff(users[order], prepend=-1) == 0
        self.keys = (users[order] << EPOCH_BITS) + epochs[order].clip(0) * is_later_row
        self.values = values[order]

    def get_values(self, users, epoch):
        keys = (np.asarray(users, np.int64) << EPOCH_BITS) + np.maximum(epoch, 0)
        return self.values[np.searchsorted(self.keys, keys, "right") - 1]


class Ranks:
    """Each `is_` method compares the array `others` with `user`."""

    def __init__(self, history):
        rows = select_acknowledgements(history)
        rows = rows[rows.min_rate_bps > 0]
        # A leader can restate an epoch that the terminal has since replaced. It is never restored.
        priority_runs = (rows.priority != rows.groupby("user").priority.shift()).groupby(rows.user)
        latest_epochs = rows.admission_epoch.groupby([rows.user, priority_runs.cumsum()]).cummax()
        rows = rows.assign(admission_epoch=latest_epochs)
        rows = select_changes(rows, "priority", "admission_epoch")
        epochs = rows.time_ms // EPOCH_MS
        admission_epochs = rows.admission_epoch.where(rows.admission_epoch != 0, epochs)
        self.priorities = StepFunctions(rows.user, epochs, rows.priority)
        self.admission_epochs = StepFunctions(rows.user, epochs, admission_epochs)
        # A split of the region starts another row of the same tile, which is no entry.
        tiles = history.tiles[history.tiles.user.isin(rows.user)].sort_values("start_ms")
        tiles = select_changes(tiles, "tile")
        positions = dict(iter(history.external.groupby("user")))
        is_entry = [
            user not in positions
            or not is_within_hysteresis(
                positions[user], self.admission_epochs.get_values(user, epoch), epoch
            )
            for user, epoch in zip(tiles.user, tiles.start_ms // EPOCH_MS)
        ]
        tiles = tiles[np.array(is_entry, bool)]
        entry_epochs = tiles.start_ms // EPOCH_MS
        self.tile_entry_epochs = StepFunctions(tiles.user, entry_epochs, entry_epochs)

    def get_priority_leads(self, others, user, epoch):
        return self.priorities.get_values(others, epoch) - self.priorities.get_values(user, epoch)

    def is_higher(self, others, user, epoch, offset=0):
        """Compares `others` in `epoch + offset` with the last rank of `user` before `epoch`."""
        # While a priority changes, an access node can know the old or the new one.
        get_priorities, lags = self.priorities.get_values, (0, RANK_DELAY_EPOCHS)
        leads = np.max([get_priorities(others, epoch + offset - lag) for lag in lags], axis=0)
        leads -= np.min([get_priorities(user, epoch - lag) for lag in lags], axis=0)
        get_epochs = self.admission_epochs.get_values
        other_epochs = get_epochs(others, epoch + offset - RANK_DELAY_EPOCHS)
        delays = other_epochs - get_epochs(user, epoch - 1)
        return (leads > 0) | (leads == 0) & ((delays < 0) | (delays == 0) & (others < user))

    def get_arrival_epochs(self, users, epoch, delay_epochs=RANK_DELAY_EPOCHS):
        """A user arrives with its admission, and again when it enters another tile."""
        return np.maximum(
            self.admission_epochs.get_values(users, epoch - delay_epochs),
            self.tile_entry_epochs.get_values(users, epoch),
        )

    def is_later_arrival(self, others, user, epoch):
        is_later = self.get_arrival_epochs(others, epoch) > self.get_arrival_epochs(user, epoch, 1)
        return is_later & (self.get_priority_leads(others, user, epoch) <= 0)
