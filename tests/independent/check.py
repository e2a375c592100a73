"""Runs all checks on an output directory, and compares the result with report.json."""

import json
from dataclasses import dataclass
from pathlib import Path

import pandas as pd

from .safety import check_safety
from .service import ServiceChecker
from .tables import export_table

USERS_PER_EXPORT = 10_000


@dataclass
class Parameters:
    """The values of the scenario that no table has."""

    duration_s: float
    warmup_s: float = 0
    max_links: int = 3
    replica_count: int = 5


@dataclass
class Result:
    violations: dict  # A table for each counter.
    counts: dict  # Of what the service checks examined.
    covers_all_users: bool

    def count_violations(self):
        return {counter: len(rows) for counter, rows in self.violations.items() if len(rows)}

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
    checker = ServiceChecker(history, parameters)
    for users, coverage in coverage_batches:
        checker.check_users(users, coverage, job_count)
    for counter, rows in checker.get_violations().items():
        violations[counter] = pd.concat([violations.get(counter), rows])
    return Result(violations, checker.counts, checker.counts["users"] == len(history.users))


def export_coverage(program, directories, user_ranges, job_count=1):
    for user_range in user_ranges:
        for offset in range(0, len(user_range), USERS_PER_EXPORT):
            users = user_range[offset:offset + USERS_PER_EXPORT]
            option = f"--users={users[0]}-{users[-1]}"
            yield users, export_table(program, directories, "coverage", option, job_count=job_count)


def read_report(directory):
    return json.loads((Path(directory) / "report.json").read_text())


def find_disagreements(result, report):
    """Compares verdicts, not counts: the two checkers divide one defect into different rows."""
    disagreements = []
    for counter, reported_count in report["violations"].items():
        count = len(result.violations[counter])
        if (count and not reported_count) or (
            reported_count and not count and result.covers_all_users
        ):
            disagreements.append(f"{counter}: found {count}, report.json has {reported_count}")
    if result.covers_all_users:
        for name, key in ("minimum_epochs", "total"), ("lost_epochs", "lost"):
            count, reported_count = result.counts[name], report["min_rate_user_epochs"][key]
            if count != reported_count:
                disagreements.append(f"{name}: found {count}, report.json has {reported_count}")
    return disagreements
