"""The exemptions that stop a user's 2 s and 5 s clocks, and those of idle users."""

import numpy as np

from .tables import EPOCH_MS, RESTORE_EPOCHS, find_long_runs, get_epoch, get_next_epoch, sum_windows

TOKEN_EPOCHS = 15 * 60 * 1000 // EPOCH_MS
MAX_IDLE_INTERRUPTION_MS = {"pause": 200, "cut": 300, "hold": 300}
MAX_IDLE_REMOVAL_MS = 300
# Demand that lasts no longer cannot get a grant in time.
NEW_DEMAND_EPOCHS = 5


def list_clock_exemptions(timeline, network):
    """Returns, by reason, a mask of the epochs in which the user's clocks do not run."""
    masks = {reason: timeline.make_array() for reason in ("no_quorum", "no_term", "no_valid_token")}
    for tile in timeline.tiles:
        has_path, has_term = timeline.make_array(), timeline.make_array()
        for node, is_usable in timeline.usable.items():
            has_path |= is_usable & network.get_path_epochs(tile.region, node)
            if node in network.controller_cuts:
                has_term |= is_usable & network.get_term_epochs(tile.region, node)
        has_token = sum_windows(has_path & timeline.admitted, TOKEN_EPOCHS) > 0
        epochs = slice(get_next_epoch(tile.start_ms), get_next_epoch(tile.end_ms))
        masks["no_quorum"][epochs] = ~network.get_quorum_epochs(tile.region)[epochs]
        masks["no_term"][epochs] = ~(has_path | has_term)[epochs]
        masks["no_valid_token"][epochs] = ~(has_path | has_token)[epochs]
    return masks


def list_answer_exemptions(timeline, network):
    """As `list_clock_exemptions`. A token suffices for a grant, but only a replica can answer."""
    has_path = timeline.make_array()
    for tile in timeline.tiles:
        epochs = slice(get_next_epoch(tile.start_ms), get_next_epoch(tile.end_ms))
        for node, is_usable in timeline.usable.items():
            reaches_replica = network.compute_reachable_epochs(tile.region, node).any(axis=0)
            has_path[epochs] |= (is_usable & reaches_replica)[epochs]
    return list_clock_exemptions(timeline, network) | {"no_replica_path": ~has_path}


def apply_clock_exemptions(find_intervals, timeline, network, list_masks=list_clock_exemptions):
    """Yields (start epoch, end epoch, exemption or None).

    `find_intervals` takes `timeline` and a mask of the epochs in which the clocks run.
    """
    is_clock_running = np.ones(timeline.epoch_count, bool)
    intervals = list(find_intervals(timeline, is_clock_running))
    for reason, is_exempt in list_masks(timeline, network).items() if intervals else []:
        if not (is_exempt & is_clock_running).any():
            continue
        is_clock_running &= ~is_exempt
        remaining = list(find_intervals(timeline, is_clock_running))
        for start, end in intervals:
            if not any(first < end and start < last for first, last in remaining):
                yield start, end, reason
        intervals = remaining
    for start, end in intervals:
        yield start, end, None


def is_idle(timeline, epochs):
    has_demand = find_long_runs(timeline.get_demand_epochs()[epochs], NEW_DEMAND_EPOCHS)
    return not (timeline.min_rate_bps[epochs].any() or has_demand)


def find_epochs_with_room(timeline, loads, start, end):
    """Masks the epochs of [`start`, `end`) in which a returning user could get a unit."""
    has_room = timeline.make_array()
    for beam, unit_rates_bps in timeline.unit_rates_bps.items():
        if unit_rates_bps[start:end].any():
            has_room |= (unit_rates_bps > 0) & (loads.get_unshared_units(beam) > 0)
    # `unserved_minimum` judges a suspension.
    return has_room & ~timeline.suspended


def find_return_exemption(timeline, loads, start, end):
    """A drop that leaves no usable node is outside the promise, and earns no first unit.

    The user waits in epochs [`start`, `end`). Its 2 s restart whenever a unit becomes spare.
    """
    if is_idle(timeline, slice(start, start + RESTORE_EPOCHS + 1)):
        return "idle_coverage_return"
    has_room = find_epochs_with_room(timeline, loads, start, end)
    for first, _ in find_long_runs(has_room[start:end], RESTORE_EPOCHS):
        if not is_idle(timeline, slice(start + first, start + first + RESTORE_EPOCHS + 1)):
            return None
    return "coverage_return_in_shortage"


def find_idle_exemption(timeline, network, link, drop_ms):
    epochs = slice(get_next_epoch(drop_ms), get_epoch(drop_ms) + RESTORE_EPOCHS + 1)
    if not is_idle(timeline, epochs):
        return None
    faults = network.list_faults(link.access_node, drop_ms, drop_ms + EPOCH_MS)
    if faults and all(
        round(fault.end_ms - drop_ms, 3) <= MAX_IDLE_INTERRUPTION_MS.get(fault.action, 0)
        and not link.end_ms <= fault.end_ms
        for fault in faults
    ):
        return "idle_short_interruption"
    is_removed = link.end_reason in ("removed", "link_limit")
    if is_removed and link.end_ms - drop_ms <= MAX_IDLE_REMOVAL_MS:
        return "idle_link_removed"
    return None
