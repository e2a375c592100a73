"""Checks of the deadlines, which need each user's coverage."""

from collections import Counter, defaultdict
from copy import copy
from functools import partial

import numpy as np
import pandas as pd

from .capacity import BeamLoads
from .faults import get_epochs_without_quorum, get_fault_starts_ms, get_running_epochs
from .parallel import map_in_processes
from .tables import EPOCH_MS, find_runs, get_next_epoch
from .timeline import Timeline, group_by_user, select_users

RESTORE_EPOCHS = 20
ANSWER_EPOCHS = 50
DISPLACEMENT_EPOCHS = 5
NEW_ADMISSION_MS = 1000
USERS_PER_TASK = 100


def find_long_runs(mask, max_epochs):
    return [(start, end) for start, end in find_runs(mask) if end - start > max_epochs]


class ServiceChecker:
    """Accumulates violations and availability over ranges of users.

    Each `find_` method yields the intervals, in epochs, in which one promise was broken.
    """

    def __init__(self, history, parameters):
        self.history = history
        self.max_links = parameters.max_links
        self.epoch_count = round(parameters.duration_s * 1000 / EPOCH_MS)
        self.warmup_epochs = round(parameters.warmup_s * 1000 / EPOCH_MS)
        self.running_epochs = get_running_epochs(history, self.epoch_count)
        self.fault_starts_ms = get_fault_starts_ms(history)
        self.epochs_without_quorum = get_epochs_without_quorum(
            history, self.epoch_count, parameters.replica_count
        )
        self.loads = BeamLoads(history, self.epoch_count)
        self.violations = defaultdict(list)
        self.counts = Counter(users=0, link_drops=0)

    def get_checks(self):
        return {
            "lost_admission": self.find_forgotten_periods,
            "unserved_minimum": self.find_unserved_periods,
            "slow_restore": self.find_slow_restores,
            "unanswered_request": self.find_unanswered_requests,
            "overcommit": self.find_displacements,
        }

    def check_users(self, users, coverage, job_count):
        """`coverage` must have all rows of the range `users`."""
        tables = coverage, self.history.admissions, self.history.links, self.history.grants
        check_task = partial(self.check_task, [select_users(table, users) for table in tables])
        starts = range(0, len(users), USERS_PER_TASK)
        tasks = [users[start:start + USERS_PER_TASK] for start in starts]
        for violations, counts in map_in_processes(check_task, tasks, job_count):
            self.counts.update(counts)
            for counter, rows in violations.items():
                self.violations[counter] += rows

    def check_task(self, tables, users):
        """Returns the violations and counts of `users`, without adding them to this checker."""
        checker = copy(self)
        checker.violations, checker.counts = defaultdict(list), Counter()
        groups = [group_by_user(table, users) for table in tables]
        for user in users:
            rows = (group[user] for group in groups)
            checker.check_user(user, Timeline(self.epoch_count, self.running_epochs, *rows))
        return checker.violations, checker.counts

    def check_user(self, user, timeline):
        has_quorum = self.get_quorum_epochs(timeline)
        for counter, find_intervals in self.get_checks().items():
            for start, end in find_intervals(user, timeline, has_quorum):
                self.violations[counter].append((user, start * EPOCH_MS, end * EPOCH_MS))
        self.counts["users"] += 1
        if timeline.min_rate_bps > 0:
            self.counts.update(
                minimum_epochs=timeline.entitled[self.warmup_epochs:].sum(),
                lost_epochs=timeline.under_minimum[self.warmup_epochs:].sum(),
                partial_copy_epochs=timeline.needs_partial_copy[self.warmup_epochs:].sum(),
            )

    def get_violations(self):
        return {
            counter: pd.DataFrame(self.violations[counter], columns=["user", "start_ms", "end_ms"])
            for counter in self.get_checks()
        }

    def get_quorum_epochs(self, timeline):
        """Only grants name a user's region. A user without grants can be in any region."""
        regions = {grant.region for grant in timeline.grants}
        has_quorum = np.ones(self.epoch_count, bool)
        for region, lacks_quorum in self.epochs_without_quorum.items():
            if region in regions or not regions:
                has_quorum &= ~lacks_quorum
        return has_quorum

    def find_forgotten_periods(self, user, timeline, has_quorum):
        is_forgotten = timeline.entitled & ~timeline.get_linked_epochs() & ~timeline.suspended
        return find_long_runs(is_forgotten & has_quorum, ANSWER_EPOCHS)

    def find_unserved_periods(self, user, timeline, has_quorum):
        """Only a notice together with a lack of spare capacity excuses an epoch."""
        is_unserved = timeline.under_minimum & has_quorum
        if is_unserved.sum() <= RESTORE_EPOCHS:
            return []
        is_excused = timeline.suspended & (
            self.get_spare_rate_bps(user, timeline) < timeline.min_rate_bps
        )
        return find_long_runs(is_unserved & ~is_excused, RESTORE_EPOCHS)

    def get_spare_rate_bps(self, user, timeline):
        """Sums the best beam of each of the best `max_links` access nodes."""
        rates_by_node = {}
        for beam, unit_rates_bps in timeline.unit_rates_bps.items():
            rates_bps = self.loads.get_spare_rate_bps(user, beam, unit_rates_bps)
            rates_by_node[beam[0]] = np.maximum(rates_bps, rates_by_node.get(beam[0], 0))
        return np.sort(list(rates_by_node.values()), axis=0)[-self.max_links:].sum(axis=0)

    def find_slow_restores(self, user, timeline, has_quorum):
        for link in timeline.links:
            usable = timeline.usable[link.access_node]
            for _, drop in find_runs(usable):
                # Coverage ends between two epochs, but a fault can start within one.
                drop_ms = self.fault_starts_ms.get((link.access_node, drop), drop * EPOCH_MS)
                if drop == self.epoch_count or link.start_ms > drop_ms or link.end_ms <= drop_ms:
                    continue
                self.counts["link_drops"] += 1
                is_waiting = timeline.admitted & has_quorum & (timeline.usable_count > usable)
                is_waiting[:drop] = False
                is_waiting[drop:] &= np.cumsum(timeline.rate_bps[drop:]) == 0
                yield from find_long_runs(is_waiting, RESTORE_EPOCHS)[:1]

    def find_unanswered_requests(self, user, timeline, has_quorum):
        can_be_answered = timeline.present & (timeline.usable_count > 0) & has_quorum
        request_epochs, waits = {}, []
        for row in timeline.admissions:
            if row.event == "request":
                request_epochs.setdefault(row.sequence, get_next_epoch(row.time_ms))
            elif row.event in ("admitted", "refused") and row.sequence in request_epochs:
                waits.append((request_epochs.pop(row.sequence), get_next_epoch(row.time_ms)))
        waits += [(start, self.epoch_count) for start in request_epochs.values()]
        for start, end in waits:
            if find_long_runs(can_be_answered[start:end], ANSWER_EPOCHS):
                yield start, end

    def find_displacements(self, user, timeline, has_quorum):
        """Finds outages whose last beam would have room if not for admissions of that time."""
        for start, end in find_long_runs(timeline.under_minimum, DISPLACEMENT_EPOCHS):
            epoch = start + DISPLACEMENT_EPOCHS
            since_ms = max(self.loads.admission_ms[user], start * EPOCH_MS - NEW_ADMISSION_MS)
            for beam, is_working in timeline.working.items():
                unit_rates_bps = timeline.unit_rates_bps[beam]
                if start == 0 or not is_working[start - 1]:
                    continue
                if unit_rates_bps[start:epoch + 1].min() < unit_rates_bps[start - 1]:
                    continue  # The channel or the access node caused this outage.
                spare_bps = self.loads.get_spare_rate_bps(user, beam, unit_rates_bps)[epoch]
                new_bps = (self.loads.get_new_units(beam, since_ms) * unit_rates_bps)[epoch]
                if spare_bps < timeline.min_rate_bps <= spare_bps + new_bps:
                    yield start, end
                    break
