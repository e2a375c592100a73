"""The minimum of each user over time."""

import numpy as np
import pandas as pd

from .tables import get_epoch

CHANGE_EPOCHS = 5


def select_events(history, *events):
    admissions = history.admissions
    return admissions[admissions.event.isin(events)].sort_values("time_ms", kind="stable")


def select_acknowledgements(history):
    """Returns the `admitted` rows in order of time, without those of superseded requests."""
    rows = select_events(history, "admitted")
    return rows[rows.sequence == rows.groupby("user").sequence.cummax()]


def select_unreleased(history, rows, sequence_column):
    """Keeps the rows whose request, in `sequence_column`, was not released by their time."""
    releases = select_events(history, "released")[["user", "time_ms", "sequence"]]
    rows = pd.merge_asof(rows, releases, on="time_ms", by="user", suffixes=("", "_released"))
    return rows[~(rows.pop("sequence_released") >= rows[sequence_column])]


def list_admission_periods(history):
    """Returns, by user, the times of each admission: its request, its answer and its release."""
    rows = select_unreleased(history, select_acknowledgements(history), "sequence")
    releases = select_events(history, "released")[["user", "time_ms"]]
    releases = releases.assign(release_ms=releases.time_ms)
    rows = pd.merge_asof(rows, releases, on="time_ms", by="user", direction="forward")
    rows = rows.drop_duplicates(["user", "release_ms"])
    requests_ms = select_events(history, "request").groupby(["user", "sequence"]).time_ms.min()
    rows = rows.join(requests_ms.rename("request_ms"), on=["user", "sequence"])
    return rows.fillna({"request_ms": 0, "release_ms": np.inf}).set_index("user")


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
    sequence, requests = 0, {}
    is_admitted, release_epoch = False, 0
    for row in admissions:
        epoch = get_epoch(row.time_ms)
        if row.event == "request":
            requests.setdefault(row.sequence, (epoch + 1, row.min_rate_bps))
        elif row.event == "released":
            sequence, is_admitted, release_epoch = row.sequence, False, epoch
        elif row.event == "admitted" and row.sequence >= sequence:
            acknowledged_bps[epoch if is_admitted else release_epoch:] = row.min_rate_bps
            for answered in [number for number in requests if number <= row.sequence]:
                start, rate_bps = requests.pop(answered)
                if is_admitted:
                    epochs = slice(start, epoch + CHANGE_EPOCHS)
                    requested_bps[epochs] = requested_bps[epochs].clip(max=rate_bps)
            sequence, is_admitted = row.sequence, True
    for start, rate_bps in requests.values():
        requested_bps[start:] = requested_bps[start:].clip(max=rate_bps)
    padded_bps = np.pad(acknowledged_bps, (CHANGE_EPOCHS, 0), "edge")
    recent_bps = [padded_bps[offset:][:epoch_count] for offset in range(CHANGE_EPOCHS + 1)]
    return np.min([*recent_bps, requested_bps], axis=0), np.max(recent_bps, axis=0)
