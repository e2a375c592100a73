"""The minimum of each user over time."""

import numpy as np

from .tables import get_epoch

CHANGE_EPOCHS = 5


def select_acknowledgements(history):
    """Returns the `admitted` rows in order of time, without those of superseded requests."""
    rows = history.admissions[history.admissions.event == "admitted"]
    rows = rows.sort_values("time_ms", kind="stable")
    return rows[rows.sequence == rows.groupby("user").sequence.cummax()]


def select_changes(rows, *columns):
    """Keeps each user's first row, and those that differ from its previous row in `columns`."""
    previous = rows.groupby("user")[list(columns)].shift()
    return rows[(rows[list(columns)] != previous).any(axis=1)]


def compute_minimums_bps(admissions, epoch_count):
    """Returns, by epoch, the minimum that one user is owed, and the one that it may hold.

    From a request until CHANGE_EPOCHS after its answer, these are the lower and the higher rate.
    """
    acknowledged_bps = np.zeros(epoch_count, np.int64)
    requested_bps = np.full(epoch_count, np.iinfo(np.int64).max)
    sequence, requests = None, {}
    for row in admissions:
        epoch = get_epoch(row.time_ms)
        if row.event == "request":
            requests.setdefault(row.sequence, (epoch + 1, row.min_rate_bps))
        elif row.event == "admitted" and row.sequence >= (sequence or 0):
            acknowledged_bps[0 if sequence is None else epoch:] = row.min_rate_bps
            for answered in [number for number in requests if number <= row.sequence]:
                start, rate_bps = requests.pop(answered)
                if sequence is not None:
                    epochs = slice(start, epoch + CHANGE_EPOCHS)
                    requested_bps[epochs] = requested_bps[epochs].clip(max=rate_bps)
            sequence = row.sequence
    for start, rate_bps in requests.values():
        requested_bps[start:] = requested_bps[start:].clip(max=rate_bps)
    padded_bps = np.pad(acknowledged_bps, (CHANGE_EPOCHS, 0), "edge")
    recent_bps = [padded_bps[offset:][:epoch_count] for offset in range(CHANGE_EPOCHS + 1)]
    return np.min([*recent_bps, requested_bps], axis=0), np.max(recent_bps, axis=0)
