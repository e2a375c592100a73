"""Runs all checks on an output directory, and compares the result with report.json."""

import json
import math
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pandas as pd

from .backhaul import find_backhaul_excesses
from .faults import Network
from .leases import check_leases
from .safety import check_safety
from .service import Findings, ServiceChecker
from .tables import EPOCH_MS, export_table

USERS_PER_EXPORT = 10_000
MIN_TILE_EPOCHS = 10_000


@dataclass
class Parameters:
    """The values of the scenario that no table has."""

    duration_s: float
    warmup_s: float = 0
    max_links: int = 3
    replica_count: int = 5
    has_radio_loss: bool = False
    is_simulated: bool = True
    users_per_host: int = 50_000
    gateway_count: int | None = None  # Without it, some gateway always works.


@dataclass
class Result:
    violations: dict  # A table for each counter.
    findings: Findings  # Of the users that the service checks examined.
    covers_all_users: bool

    def count_violations(self):
        return {counter: len(rows) for counter, rows in self.violations.items() if len(rows)}

    def compute_availabilities(self):
        """Returns the figures under their keys in report.json."""
        counts = self.findings.counts
        total, lost = counts["minimum_epochs"], counts["lost_epochs"]
        uncovered = counts["uncovered_epochs"]
        availability = 1 - lost / max(total, 1)
        tile_availabilities = (
            1 - self.findings.lost_epochs_by_tile[tile] / epoch_count
            for tile, epoch_count in self.findings.minimum_epochs_by_tile.items()
            if epoch_count >= MIN_TILE_EPOCHS
        )
        return {
            "min_rate_availability": availability,
            "worst_tile_availability": min(tile_availabilities, default=availability),
            "service_availability": 1 - (lost + uncovered) / max(total + uncovered, 1),
        }

    def format_violations(self):
        lines = []
        for counter, rows in self.violations.items():
            lines.append(f"{counter} {len(rows)}")
            if len(rows):
                lines.append(rows.head().dropna(axis=1, how="all").to_string(index=False))
        return "\n".join(lines)


def check_history(history, coverage_batches, parameters, job_count=1):
    """`coverage_batches` yields disjoint ranges of users, each with its coverage table."""
    violations = check_safety(history, parameters.max_links, job_count)
    epoch_count = round(parameters.duration_s * 1000 / EPOCH_MS)
    network = Network(history, epoch_count, parameters.replica_count, parameters.gateway_count)
    excesses = find_backhaul_excesses(history, epoch_count)
    if len(excesses):
        violations["overcommit"] = pd.concat([violations["overcommit"], excesses])
    violations |= check_leases(history, network)
    checker = ServiceChecker(history, network, parameters)
    for users, coverage in coverage_batches:
        checker.check_users(users, coverage, job_count)
    findings = checker.findings
    for counter, rows in findings.violations.items():
        table = pd.DataFrame(rows, columns=["user", "start_ms", "end_ms"])
        violations[counter] = pd.concat([violations.get(counter), table])
    return Result(violations, findings, findings.counts["users"] == len(history.users))


def list_user_ranges(users, selected_ranges=None):
    """Returns the runs of consecutive `users`. Each customer host has a range of its own."""
    users = np.unique(users)
    if selected_ranges:
        masks = [(span.start <= users) & (users < span.stop) for span in selected_ranges]
        users = users[np.any(masks, axis=0)]
    runs = np.split(users, np.flatnonzero(np.diff(users) > 1) + 1)
    return [range(run[0], run[-1] + 1) for run in runs if len(run)]


def has_uplink_minimums(history):
    return bool(history.admissions.min_uplink_bps.any())


def export_coverage(program, directories, user_ranges, job_count=1, has_uplink=False):
    table = "uplink_coverage" if has_uplink else "coverage"
    for user_range in user_ranges:
        for offset in range(0, len(user_range), USERS_PER_EXPORT):
            users = user_range[offset:offset + USERS_PER_EXPORT]
            option = f"--users={users[0]}-{users[-1]}"
            yield users, export_table(program, directories, table, option, job_count=job_count)


def read_report(directory):
    return json.loads((Path(directory) / "report.json").read_text())


def find_disagreements(result, report):
    """Compares verdicts, not counts: the two checkers divide one defect into different rows."""
    disagreements = []
    for counter, reported_count in report["violations"].items():
        if counter == "uncaused_suspension":  # No table has the fades or the changes of a network.
            continue
        count = len(result.violations.get(counter, []))
        if (count and not reported_count) or (
            reported_count and not count and result.covers_all_users
        ):
            disagreements.append(f"{counter}: found {count}, report.json has {reported_count}")
    if result.covers_all_users:
        keys = {"minimum_epochs": "total", "lost_epochs": "lost", "uncovered_epochs": "uncovered"}
        figures = [
            (name, result.findings.counts[name], report["min_rate_user_epochs"][key])
            for name, key in keys.items()
        ] + [(key, value, report[key]) for key, value in result.compute_availabilities().items()]
        for name, value, reported_value in figures:
            if not math.isclose(value, reported_value, rel_tol=1e-12):
                disagreements.append(f"{name}: found {value}, report.json has {reported_value}")
    return disagreements
