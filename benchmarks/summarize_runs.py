"""Prints one line per run: the headline figures and their guards.

A cause's restore times are those of minimums, then of best effort. `storm_late` counts the late
users of the largest storms by a failure and by a setting. Older reports have neither.
"""

import argparse
import json
from pathlib import Path


def format_tail(distribution: dict[str, float]) -> str:
    """Returns "p99.9/max" in milliseconds, and the number of users that never recovered."""
    if not distribution["count"]:
        return "-"
    suffix = f"+{distribution['never']}never" if distribution.get("never") else ""
    return f"{distribution['p999']:.0f}/{distribution['max']:.0f}{suffix}"


def summarize_run(directory: Path) -> str:
    report = json.loads((directory / "report.json").read_text())
    restores = " ".join(
        format_tail(report["restore_ms"][traffic_class][cause])
        for traffic_class in ("min_rate", "best_effort")
        for cause in ("unplanned", "unplanned_with_controller_fault")
    )
    causes = " ".join(
        f"{cause}=" + ",".join(
            format_tail(times[cause]) for times in report["unplanned_restore_ms"].values()
        )
        for cause in report.get("unplanned_restore_ms", {}).get("min_rate", ())
    )
    late_users = "/".join(
        str(storm.get("late_users", "-")) for storm in report["largest_storms"].values()
    )
    cores = report["cpu_cores"]
    return (
        f"{report['scenario']} seed={report['seed']} valid={report['valid']}"
        f" violations={sum(report['violations'].values())}"
        f" availability={report['min_rate_availability']:.5%}"
        f" admitted={report['admissions']['admitted']} restore={restores}"
        f" {causes} storm_late={late_users}"
        f" gapless={report['min_rate_handovers']['gapless_share']:.4%}"
        f" wait_p99={report['best_effort_wait_ms']['p99']:.0f}"
        f" failover={format_tail(report['failover_ms'])}"
        f" planning_p99={report['epoch_compute_ms']['p99']:.1f} missed={report['missed_epochs']}"
        f" gbps={report['traffic']['delivered_gbps']:.0f}"
        f" changes={report['link_changes_per_user_minute']:.2f}"
        f" cores={cores['controllers']:.2f}/{sum(cores.values()):.1f}"
        f" mib={report['peak_memory_mib']:.0f} lag={format_tail(report['generator_lag_ms'])}"
    )


def summarize_case(directory: Path) -> str:
    """Each population with minimums has the form NAME=AVAILABILITY/ADMITTED_MINIMUMS."""
    report = json.loads((directory / "report.json").read_text())
    counters = ",".join(f"{name}:{count}" for name, count in report["violations"].items() if count)
    populations = "".join(
        f" {name}={measures['min_rate_availability']:.5%}/{measures['admitted_minimums']}"
        for name, measures in report["populations"].items() if measures["admitted_minimums"]
    )
    admissions = report["admissions"]
    slowest_answer_ms = max(admissions[key]["max"] for key in ("answer_ms", "repeat_answer_ms"))
    return (
        f"valid={report['valid']} violations={counters or 0}"
        f" availability={report['min_rate_availability']:.5%}{populations}"
        f" answer_max_ms={slowest_answer_ms:.0f}"
        f" changes={report['link_changes_per_user_minute']:.2f}"
        f" rate_kbps={report['user_rate_kbps']['geometric_mean']:.0f}"
        f" traffic_bound_share={report['traffic']['share_of_bound']:.1%}"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+", type=Path, help="outputs of `skylease run`")
    for output_directory in parser.parse_args().directories:
        print(summarize_run(output_directory))
