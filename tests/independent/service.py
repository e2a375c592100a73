"""Runs the checks and measures that need each user's coverage."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from functools import partial

from .capacity import BeamLoads
from .deadlines import DeadlineChecker
from .displacements import DisplacementChecker
from .floors import HiddenFloors
from .parallel import map_in_processes
from .ranks import find_unjustified_ranks, list_commanded_moves
from .tables import EPOCH_MS, get_next_epoch
from .timeline import Timeline, group_by_user, select_users

USERS_PER_TASK = 100


@dataclass
class Findings:
    """Of a set of users."""

    # By counter, rows of (user, start_ms, end_ms).
    violations: dict = field(default_factory=partial(defaultdict, list))
    excused: Counter = field(default_factory=Counter)
    counts: Counter = field(default_factory=Counter)
    minimum_epochs_by_tile: Counter = field(default_factory=Counter)
    lost_epochs_by_tile: Counter = field(default_factory=Counter)

    def add_findings(self, other):
        for name, values in vars(other).items():
            for key, value in values.items():
                getattr(self, name)[key] += value


class ServiceChecker:
    """Accumulates `findings` over ranges of users."""

    def __init__(self, history, network, parameters):
        self.history = history
        self.network = network
        self.warmup_epochs = round(parameters.warmup_s * 1000 / EPOCH_MS)
        loads = BeamLoads(history, network)
        self.deadlines = DeadlineChecker(network, loads, parameters)
        floors = HiddenFloors(history, loads, parameters)
        self.displacements = DisplacementChecker(network, loads, floors, parameters)
        self.cells = set(history.access_nodes.access_node[history.access_nodes.kind == "cell"])
        self.commanded_moves = list_commanded_moves(history.external)
        self.findings = Findings()

    def check_users(self, users, coverage, job_count):
        """`coverage` must have all rows of the range `users`."""
        names = "admissions", "links", "grants", "demand", "tiles", "interference"
        tables = coverage, *(getattr(self.history, name) for name in names)
        check_task = partial(self.check_task, [select_users(table, users) for table in tables])
        starts = range(0, len(users), USERS_PER_TASK)
        tasks = [users[start:start + USERS_PER_TASK] for start in starts]
        for findings in map_in_processes(check_task, tasks, job_count):
            self.findings.add_findings(findings)

    def check_task(self, tables, users):
        findings = Findings()
        groups = [group_by_user(table, users) for table in tables]
        for user in users:
            timeline = Timeline(user, self.network, *(group[user] for group in groups))
            self.check_user(timeline, findings)
            if timeline.min_rate_bps.any():
                self.measure_availability(timeline, findings)
        return findings

    def check_user(self, timeline, findings):
        drops = list(self.deadlines.list_drops(timeline))
        findings.counts.update(users=1, link_drops=len(drops))
        results = self.deadlines.check_deadlines(timeline, drops) | {
            "displaced_minimum": self.displacements.find_displacements(timeline),
            "overcommit": self.displacements.find_overcommits(timeline),
            "invalid_answer": find_unjustified_ranks(timeline, self.cells, self.commanded_moves),
        }
        for counter, rows in results.items():
            violations = findings.violations[counter]
            for start, end, exemption in rows:
                if exemption:
                    findings.excused[exemption] += 1
                else:
                    violations.append((timeline.user, start * EPOCH_MS, end * EPOCH_MS))

    def measure_availability(self, timeline, findings):
        epochs = slice(self.warmup_epochs, None)
        has_minimum = timeline.admitted & (timeline.min_rate_bps > 0)
        is_counted = has_minimum & timeline.entitled
        findings.counts.update(
            minimum_epochs=is_counted[epochs].sum(),
            lost_epochs=timeline.under_minimum[epochs].sum(),
            uncovered_epochs=(has_minimum & ~is_counted)[epochs].sum(),
        )
        for row in timeline.tiles:
            start = max(get_next_epoch(row.start_ms), self.warmup_epochs)
            epochs = slice(start, get_next_epoch(row.end_ms))
            findings.minimum_epochs_by_tile[row.tile] += is_counted[epochs].sum()
            findings.lost_epochs_by_tile[row.tile] += timeline.under_minimum[epochs].sum()
