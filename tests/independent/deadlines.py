"""Checks of the 2 s and 5 s limits."""

from functools import partial
from itertools import pairwise

import numpy as np

from .exemptions import (
    apply_clock_exemptions,
    find_idle_exemption,
    find_return_exemption,
    list_answer_exemptions,
)
from .tables import (
    ANSWER_EPOCHS,
    EPOCH_MS,
    RESTORE_EPOCHS,
    find_long_runs,
    find_runs,
    get_next_epoch,
    sum_windows,
)
from .timeline import get_beam

WINDOW_EPOCHS = 50
MAX_RETRY_EPOCHS = 200


def find_forgotten_periods(timeline, is_clock_running):
    is_forgotten = timeline.entitled & ~timeline.get_linked_epochs() & ~timeline.suspended
    return find_long_runs(is_forgotten & is_clock_running, ANSWER_EPOCHS)


def find_unanswered_requests(timeline, is_clock_running):
    can_be_answered = timeline.present & (timeline.usable_count > 0) & is_clock_running
    request_epochs, waits = {}, []
    due_epochs = []  # Of a request that its host has not sent yet.
    is_admitted = False
    for row in timeline.admissions:
        epoch = get_next_epoch(row.time_ms)
        if row.event in ("admitted", "released"):
            is_admitted = row.event == "admitted"
            waits += [(start, epoch) for start in due_epochs]
            due_epochs = []
        if row.event == "queued" or row.reason == "overloaded":
            # A host answers no request that it has sent, and its refusal must lead to a retry.
            if request_epochs or is_admitted:
                continue
            if row.event == "queued":
                due_epochs = [min([*due_epochs, epoch])]
            else:
                waits += [(start, epoch) for start in due_epochs]
                due_epochs = [epoch + MAX_RETRY_EPOCHS]
        elif row.event == "request":
            request_epochs.setdefault(row.sequence, min([*due_epochs, epoch]))
            due_epochs = []
        elif row.event in ("admitted", "refused", "postponed") and row.sequence in request_epochs:
            # A change or a restart replaces a request, so the answer is also that to earlier ones.
            answered = [sequence for sequence in request_epochs if sequence <= row.sequence]
            waits += [(request_epochs.pop(sequence), epoch) for sequence in answered]
        elif row.event == "released":
            waits += [(start, epoch) for start in request_epochs.values()]
            request_epochs.clear()
    waits += [(start, timeline.epoch_count) for start in [*request_epochs.values(), *due_epochs]]
    for start, end in waits:
        if find_long_runs(can_be_answered[start:end], ANSWER_EPOCHS):
            yield start, end


def find_slow_restore(node, drop_epoch, timeline, is_clock_running):
    has_alternative = timeline.usable_count > timeline.usable[node]
    is_waiting = timeline.admitted & is_clock_running & has_alternative
    is_waiting[:drop_epoch] = False
    is_waiting[drop_epoch:] &= np.cumsum(timeline.rate_bps[drop_epoch:]) == 0
    return find_long_runs(is_waiting, RESTORE_EPOCHS)[:1]


class DeadlineChecker:
    def __init__(self, network, loads, parameters):
        self.network = network
        self.loads = loads
        self.max_links = parameters.max_links
        self.users_per_host = parameters.users_per_host

    def check_deadlines(self, timeline, drops):
        """Returns, by counter, rows of (start epoch, end epoch, exemption or None)."""
        return {
            "lost_admission": apply_clock_exemptions(
                find_forgotten_periods, timeline, self.network),
            "unanswered_request": apply_clock_exemptions(
                find_unanswered_requests, timeline, self.network, list_answer_exemptions),
            "slow_restore": self.find_slow_restores(timeline, drops),
            "unserved_minimum": self.find_unserved_minimums(timeline, drops),
        }

    def find_unserved_minimums(self, timeline, drops):
        def list_periods(excludes_announced):
            find_periods = partial(self.find_unserved_periods, drops, excludes_announced)
            return list(apply_clock_exemptions(find_periods, timeline, self.network))

        periods = list_periods(False)
        remaining = list_periods(True) if periods else []
        yield from remaining
        for start, end, _ in periods:
            if not any(first < end and start < last for first, last, _ in remaining):
                yield start, end, "release_after_map"

    def list_drops(self, timeline):
        """Yields (link, epoch, time in ms) for each drop of a held link."""
        for link in timeline.links:
            for _, epoch in find_runs(timeline.usable[link.access_node]):
                # Coverage ends between two epochs, but a fault can start within one.
                epoch_ms = epoch * EPOCH_MS
                faults = self.network.list_faults(link.access_node, epoch_ms, epoch_ms + EPOCH_MS)
                drop_ms = min((fault.start_ms for fault in faults), default=epoch_ms)
                is_held = link.start_ms <= drop_ms and not link.end_ms <= drop_ms
                if is_held and epoch < timeline.epoch_count:
                    yield link, epoch, drop_ms

    def find_slow_restores(self, timeline, drops):
        for link, epoch, drop_ms in drops:
            find_waits = partial(find_slow_restore, link.access_node, epoch)
            for start, end, reason in apply_clock_exemptions(find_waits, timeline, self.network):
                if not reason and not timeline.usable_count[epoch:start + 1].all():
                    reason = find_return_exemption(timeline, self.loads, start, end)
                host = f"terminal_host:{timeline.user // self.users_per_host}"
                if not reason and not self.network.host_epochs[host][epoch:start].all():
                    reason = "host_restart"
                reason = reason or find_idle_exemption(timeline, self.network, link, drop_ms)
                yield start, end, reason

    def find_unserved_periods(self, drops, excludes_announced, timeline, is_clock_running):
        """Only a notice together with a lack of spare capacity excuses an epoch."""
        is_unserved = timeline.under_minimum & is_clock_running
        if is_unserved.sum() <= RESTORE_EPOCHS:
            return []
        for start, end in find_runs(timeline.under_minimum):
            if timeline.suspended[start:end].any():
                spare_bps = self.compute_spare_rate_bps(timeline, start, end, excludes_announced)
                is_full = spare_bps < timeline.min_rate_bps[start:end]
                is_unserved[start:end] &= ~(timeline.suspended[start:end] & is_full)
        is_overdue = sum_windows(is_unserved, RESTORE_EPOCHS + 1) > RESTORE_EPOCHS
        event_epochs = {0, timeline.epoch_count, *(epoch for _, epoch, _ in drops)}
        for grant in timeline.grants:
            first = max(grant.start_epoch - 1, 0)
            rates_bps = timeline.unit_rates_bps[get_beam(grant)][first:grant.end_epoch + 1]
            is_fading = (np.diff(rates_bps) < 0) & (rates_bps[1:] > 0)
            event_epochs.update(first + 1 + np.flatnonzero(is_fading))
        for event_epoch, end in pairwise(sorted(event_epochs)):
            if end - event_epoch > WINDOW_EPOCHS:
                counts = sum_windows(is_unserved[event_epoch + 1:end], WINDOW_EPOCHS)
                is_overdue[event_epoch + 1:end] |= counts > RESTORE_EPOCHS
        return [(start - RESTORE_EPOCHS, end) for start, end in find_runs(is_overdue)]

    def compute_spare_rate_bps(self, timeline, start, end, excludes_announced):
        """Sums the best beam of each of the best `max_links` access nodes."""
        rates_by_node = {None: np.zeros(end - start, np.int64)}  # No beam may carry the uplink.
        for beam, unit_rates_bps in timeline.unit_rates_bps.items():
            if not unit_rates_bps[start:end].any():
                continue
            units = self.loads.compute_spare_units(
                timeline.user, beam, unit_rates_bps, start, end, excludes_announced)
            rates_bps = units * unit_rates_bps[start:end]
            rates_by_node[beam[0]] = np.maximum(rates_bps, rates_by_node.get(beam[0], 0))
        link_limits = np.full(timeline.epoch_count, self.max_links)
        for row in timeline.admissions:
            if row.event == "admitted" and row.max_links:
                link_limits[get_next_epoch(row.time_ms):] = row.max_links
        rates_bps = np.sort(list(rates_by_node.values()), axis=0)[::-1]
        is_allowed = np.arange(len(rates_bps))[:, None] < link_limits[start:end]
        return (rates_bps * is_allowed).sum(axis=0)
