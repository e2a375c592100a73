"""Checks of grants that a leader should have ended or adopted. They read all rows."""

import numpy as np
import pandas as pd

from .safety import LINK, holds_units
from .tables import ANSWER_EPOCHS, EPOCH_MS, RESTORE_EPOCHS, find_long_runs, iterate_rows
from .terms import select_events


def select_overdue(intervals, get_epochs, max_epochs):
    """Returns the rows with over `max_epochs` in a row in the mask `get_epochs(region, node)`."""
    rows = iterate_rows(intervals, "region", "access_node", "start_epoch", "end_epoch")
    is_overdue = [
        bool(find_long_runs(get_epochs(region, node)[max(start, 0):end], max_epochs))
        for region, node, start, end in rows
    ]
    return intervals[np.array(is_overdue, bool)]


def list_unadmitted_periods(history):
    """Returns the periods from a release or refusal to the user's next request or admission."""
    events = select_events(history, "request", "admitted", "refused", "released")
    events = events[events.sequence == events.groupby("user").sequence.cummax()]
    events = events.assign(is_end=events.event.isin(["refused", "released"]))
    changes = events[events.is_end != events.groupby("user").is_end.shift(fill_value=False)]
    changes = changes.assign(next_ms=changes.groupby("user").time_ms.shift(-1))
    return changes.loc[changes.is_end, ["user", "time_ms", "next_ms"]]


def find_leaked_leases(history, network):
    """Discarded versions count too: a terminal adopts nothing after its release."""
    periods, grants = list_unadmitted_periods(history), history.grants
    rows = grants[holds_units(grants) & grants.user.isin(periods.user)].merge(periods, on="user")
    # Of a discarded version's renewals only the last has a row.
    first_epochs = rows.start_epoch.where(rows.adopted == 1, np.ceil(rows.sent_ms / EPOCH_MS))
    # The 5 s precede one of the grant's epochs, and lie within the period.
    start_epochs = np.maximum(np.ceil(rows.time_ms / EPOCH_MS), first_epochs - ANSWER_EPOCHS)
    end_epochs = np.fmin(np.ceil(rows.next_ms / EPOCH_MS), rows.end_epoch)
    rows = rows[LINK + ["region"]].assign(
        start_epoch=start_epochs.astype(int), end_epoch=end_epochs.astype(int)
    )
    rows = rows[rows.end_epoch - rows.start_epoch > ANSWER_EPOCHS]
    return select_overdue(rows, network.get_leader_epochs, ANSWER_EPOCHS).drop_duplicates(LINK)


def find_unadopted_claims(history, network):
    grants = history.grants
    is_claim = (grants.origin == "restore") & (grants.adopted == 1) & holds_units(grants)
    rows = grants.loc[is_claim, LINK + ["region", "start_epoch", "end_epoch"]]
    rows = rows.sort_values(LINK + ["start_epoch", "end_epoch"])
    is_continuation = rows.start_epoch <= rows.groupby(LINK).end_epoch.shift()
    groups = rows.groupby((~is_continuation).cumsum())
    claims = pd.concat([groups.first().drop(columns="end_epoch"), groups.end_epoch.max()], axis=1)
    claims = claims[claims.end_epoch - claims.start_epoch > RESTORE_EPOCHS]
    return select_overdue(claims, network.get_commit_epochs, RESTORE_EPOCHS)


def check_leases(history, network):
    return {
        "leaked_lease": find_leaked_leases(history, network),
        "unadopted_claim": find_unadopted_claims(history, network),
    }
