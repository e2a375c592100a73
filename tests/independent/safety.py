"""Checks that need no coverage. Each returns the rows that break a promise."""

from functools import cache

import numpy as np
import pandas as pd

from .faults import get_node_indexes
from .parallel import map_in_processes
from .tables import EPOCH_MS, UNITS_PER_BEAM, iterate_rows
from .terms import select_acknowledgements, select_events, select_unreleased

TERMS = ["min_rate_bps", "priority"]
LINK = ["user", "access_node"]
GRANTS_PER_PARTITION = 1_000_000


def holds_units(grants):
    return (grants.unit_count > 0) & (grants.end_epoch > grants.start_epoch)


def find_double_grants(history):
    """Discarded versions count too: the access node announced them."""
    grants = history.grants
    columns = ["user", "beam", "first_unit", "unit_count", "start_epoch", "end_epoch"]
    held = grants.loc[holds_units(grants), columns + ["access_node"]]
    labels = []
    for _, rows in held.groupby("access_node"):
        labels.extend(rows.index[find_overlaps(*rows[columns].to_numpy(np.int64).T)])
    return grants.loc[labels]


def find_overlaps(user, beam, first_unit, unit_count, start_epoch, end_epoch):
    """Returns the indexes of ranges that overlap a range of another user.

    Maps each (beam, epoch, unit) to one integer, which leaves a sweep over intervals.
    """
    epoch_counts = end_epoch - start_epoch
    row = np.repeat(np.arange(len(user)), epoch_counts)
    epoch = np.arange(len(row)) + (end_epoch - start_epoch.min() - epoch_counts.cumsum())[row]
    unit_stride = (first_unit + unit_count).max()
    start = (beam[row] * (epoch.max() + 1) + epoch) * unit_stride + first_unit[row]
    order = np.argsort(start)
    row, start = row[order], start[order]
    end = start + unit_count[row]
    max_end = np.maximum.accumulate(end)
    holder = row[np.maximum.accumulate(np.where(end == max_end, np.arange(len(row)), 0))]
    overlaps = (start[1:] < max_end[:-1]) & (user[row[1:]] != user[holder[:-1]])
    return np.unique(row[1:][overlaps])


def find_regressions(events, references, keys, value):
    """Returns the `events` whose `value` is below that of an earlier row of `references`.

    Rows with equal `time_ms` have no defined order, so they are not compared.
    """
    if events.empty or references.empty:
        return events.iloc[:0]
    references = references.sort_values("time_ms")
    highest = references[keys + ["time_ms"]].assign(
        highest=references.groupby(keys, sort=False)[value].cummax()
    )
    merged = pd.merge_asof(
        events.assign(key=pack_keys(events, keys)).sort_values("time_ms"),
        highest.assign(key=pack_keys(highest, keys)).drop(columns=keys),
        on="time_ms",
        by="key",
        allow_exact_matches=False,
    )
    return merged[merged[value] < merged.highest].drop(columns="key")


def pack_keys(table, keys):
    high, low = (table[key].to_numpy(np.int64) for key in keys)
    return high << 32 | low


def find_unfenced_claims(history, accepted):
    """Returns a mask of the claimed grants under term 0 whose node has accepted no plan of their
    region since it last started. They carry no term."""
    grants = history.grants
    mask = ((grants.term == 0) & (grants.origin == "restore")).to_numpy()
    kills = history.faults[history.faults.action == "kill"]
    kill_nodes = kills.node.map(get_node_indexes(history))

    @cache
    def is_unfenced(node, region, sent_ms):
        start_ms = max([-np.inf, *kills.end_ms[(kill_nodes == node) & (kills.end_ms <= sent_ms)]])
        times_ms = accepted.time_ms[(accepted.access_node == node) & (accepted.region == region)]
        return not ((times_ms >= start_ms) & (times_ms < sent_ms)).any()

    rows = iterate_rows(grants[mask], "access_node", "region", "sent_ms")
    mask[mask] = [is_unfenced(*row) for row in rows]
    return mask


def find_stale_terms(history):
    """A grant also proves that its term was accepted, if a kill has lost the row in `plans`."""
    keys = ["access_node", "region"]
    accepted = history.plans[history.plans.result == "accepted"]
    grants = history.grants[~find_unfenced_claims(history, accepted)]
    versions = select_versions(grants, "sent_ms", "region", "term")
    terms = pd.concat(
        [rows[[*keys, "time_ms", "term"]] for rows in (accepted, versions)], ignore_index=True
    )
    return pd.concat(
        [find_regressions(events, terms, keys, "term") for events in (accepted, versions)]
    )


def select_versions(grants, time_column, *columns):
    versions = grants[[*LINK, "version", time_column, *columns]].drop_duplicates()
    return versions.rename(columns={time_column: "time_ms"})


def find_version_regressions(history):
    grants = history.grants
    sent = select_versions(grants, "sent_ms")
    adopted = select_versions(grants[grants.adopted == 1], "received_ms")
    regressions = [find_regressions(events, events, LINK, "version") for events in (sent, adopted)]
    return pd.concat([*regressions, find_ambiguous_versions(grants)]).drop_duplicates(
        LINK + ["version"]
    )


def find_ambiguous_versions(grants):
    """A lapse repeats the rows of a version. Every repetition must list the same ranges."""
    version = LINK + ["version"]
    content = ["beam", "first_unit", "unit_count", "rate_bps", "region", "term", "origin"]
    digests = (
        grants[version + ["start_epoch", "adopted"]]
        .assign(digest=pd.util.hash_pandas_object(grants[content], index=False) // 2**16)
        .groupby(version + ["start_epoch", "adopted"], sort=False, as_index=False)
        .sum()
        .drop_duplicates(version + ["digest"])
    )
    return digests.loc[digests.duplicated(version), version + ["start_epoch"]]


def find_lost_admissions(history):
    """Finds refusals, and lower terms without a request, after an acknowledgement."""
    acknowledgements = select_acknowledgements(history)
    answers = pd.merge_asof(
        select_events(history, "admitted", "refused"),
        acknowledgements[["user", "time_ms", "sequence", *TERMS]],
        on="time_ms",
        by="user",
        suffixes=("", "_admitted"),
        allow_exact_matches=False,
    )
    answers = select_unreleased(history, answers, "sequence_admitted")
    answers = answers[answers.sequence >= answers.sequence_admitted]
    lowered = answers[
        (answers.event == "admitted")
        & np.any([answers[term] < answers[f"{term}_admitted"] for term in TERMS], axis=0)
    ]
    requests = select_events(history, "request")[["user", "sequence", *TERMS]]
    matches = lowered.reset_index().merge(requests, on=["user", *TERMS], suffixes=("", "_request"))
    is_requested = matches.sequence_request.between(matches.sequence_admitted + 1, matches.sequence)
    unrequested = lowered.drop(matches["index"][is_requested])
    return pd.concat([answers[answers.event == "refused"], unrequested])


def find_unjustified_voids(history):
    """Finds voided answers, except timeouts that follow a committed answer to their request."""
    request = ["user", "sequence"]
    answers = select_events(history, "admitted", "refused")
    committed = answers[~answers.reason.isin(["commit_timeout"])].drop_duplicates(request)
    voids = select_events(history, "voided").merge(
        committed[request + ["time_ms"]], "left", request, suffixes=("", "_committed")
    )
    is_timeout = voids.reason.isin(["commit_timeout"])
    return voids[~(voids.time_ms >= voids.time_ms_committed) | ~is_timeout]


def find_invalid_answers(history):
    """Finds answers that differ from an earlier committed one, or do not match their request."""
    request = ["user", "sequence"]
    requests = select_events(history, "request").drop_duplicates(request)
    answers = select_events(history, "admitted", "refused", "postponed")
    # A host refuses with `overloaded` instead of sending a request, so that decides none.
    answers = answers[~answers.reason.isin(["overloaded"])].merge(
        requests[request + TERMS], "left", request, suffixes=("", "_requested")
    )
    is_timeout = answers.reason.isin(["commit_timeout"])
    # The mark `unprotected` follows the coverage, and is no part of the decision.
    decisions = answers.assign(reason=answers.reason.mask(answers.reason.isin(["unprotected"])))
    is_decision = ~is_timeout & ~decisions.duplicated(request + ["event", "min_rate_bps", "reason"])
    # A repeated acknowledgement that lowers the rank has the reason `no_capacity`.
    epochs = answers.admission_epoch.where(answers.event == "admitted")
    first_epochs = epochs.groupby([answers.user, answers.sequence]).transform("first")
    is_decision &= ~((epochs > first_epochs) & answers.reason.isin(["no_capacity"]))
    decision_count = is_decision.groupby([answers.user, answers.sequence]).cumsum()
    has_other_terms = np.any([answers[term] != answers[f"{term}_requested"] for term in TERMS], 0)
    invalid_answers = answers[
        (is_decision & (decision_count > 1))
        | (is_timeout & (decision_count > 0))
        | answers.min_rate_bps_requested.isna()
        | ((answers.event == "refused") & answers.reason.isna())
        | ((answers.event == "admitted") & has_other_terms & answers.change_refusal.isna())
    ]
    return pd.concat([invalid_answers, find_unjustified_voids(history)])


def find_overcommits(history):
    """Finds grants of units that do not exist, and grants to users who were never admitted.

    A grant can overtake the acknowledgement, so a user whose last request is undecided is exempt.
    """
    grants, nodes = history.grants, history.access_nodes
    beam_counts = grants.access_node.map(nodes.set_index("access_node").beam_count)
    exists = (
        grants.access_node.isin(nodes.access_node)
        & grants.beam.between(0, beam_counts - 1)
        & grants.first_unit.between(0, UNITS_PER_BEAM - grants.unit_count)
    )
    last_request = select_events(history, "request").groupby("user").sequence.max()
    refusals = select_events(history, "refused")
    decided = refusals[~refusals.reason.isin(["commit_timeout", "overloaded"])]
    last_refusal = decided.groupby("user").sequence.max()
    pending_users = last_request.index[last_request.sub(last_refusal, fill_value=0) > 0]
    # A release leaves its request undecided, whatever the answer to a later one.
    rows = pd.concat([select_events(history, "request", "released"), decided])
    rows = rows.sort_values("time_ms", kind="stable")
    follows_request = rows.groupby("user").event.shift() == "request"
    pending_users = pending_users.union(
        rows.user[(rows.event == "released") & follows_request].unique())
    entitled_users = pending_users.union(select_events(history, "admitted").user.unique())
    return grants[(grants.unit_count > 0) & ~(exists & grants.user.isin(entitled_users))]


def find_excess_links(history, max_links):
    links = history.links
    ends = links.dropna(subset="end_ms").assign(time_ms=lambda rows: rows.end_ms, change=-1)
    starts = links.assign(time_ms=links.start_ms, change=1)
    changes = pd.concat([ends, starts], ignore_index=True).sort_values("time_ms", kind="stable")
    link_counts = changes.groupby("user").change.cumsum()
    return changes.loc[(changes.change == 1) & (link_counts > max_links), links.columns]


def find_grants_without_link(history):
    """Without this check, a link that is missing from `links` would evade the limit."""
    grants, links = history.grants, history.links
    grants = grants.loc[
        (grants.adopted == 1) & holds_units(grants), LINK + ["start_epoch", "end_epoch"]
    ]
    starts = grants.assign(key=pack_keys(grants, LINK), time_ms=grants.start_epoch * 1.0 * EPOCH_MS)
    # A link that is evicted before it starts is empty, and can share its start with the next one.
    span = ["start_ms", "end_ms"]
    merged = pd.merge_asof(
        starts.sort_values("time_ms"),
        links[span].assign(key=pack_keys(links, LINK)).sort_values(span),
        left_on="time_ms",
        right_on="start_ms",
        by="key",
    )
    outlasts_link = merged.end_ms <= (merged.end_epoch - 1) * EPOCH_MS
    return merged[merged.start_ms.isna() | outlasts_link].drop(columns=["key", "time_ms"])


def check_access_nodes(history):
    """These checks compare only rows of the same access node."""
    return {"double_grant": find_double_grants(history), "stale_term": find_stale_terms(history)}


def check_users(history, max_links):
    """These checks compare only rows of the same user."""
    return {
        "version_regression": find_version_regressions(history),
        "lost_admission": find_lost_admissions(history),
        "invalid_answer": find_invalid_answers(history),
        "overcommit": find_overcommits(history),
        "link_limit": pd.concat(
            [find_excess_links(history, max_links), find_grants_without_link(history)]
        ),
    }


def check_safety(history, max_links, job_count=1):
    """Returns a table of violations for each counter."""
    partition_count = max(job_count, len(history.grants) // GRANTS_PER_PARTITION)

    def check_partition(index):
        return {
            **check_access_nodes(history.select_partition("access_node", index, partition_count)),
            **check_users(history.select_partition("user", index, partition_count), max_links),
        }

    results = map_in_processes(check_partition, range(partition_count), job_count)
    return {counter: pd.concat(result[counter] for result in results) for counter in results[0]}
