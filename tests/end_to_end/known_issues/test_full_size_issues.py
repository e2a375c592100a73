"""Open bugs that show only at full size. Each test needs a whole machine with 32 cores."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from expected_failure import assert_promise, mark_known_issue
from lasting_cluster import Cluster
from ring_cluster import sum_report_counters

REPOSITORY = Path(__file__).resolve().parents[3]

pytestmark = pytest.mark.skipif(os.environ.get("SKYLEASE_FULL_SIZE") != "1",
                                reason="SKYLEASE_FULL_SIZE is not 1")


def run_scenario(program, output_directory, scenario, seed):
    result = subprocess.run(
        [program, "run", REPOSITORY / scenario, "--seed", str(seed), "--output", output_directory])
    assert result.returncode in (0, 1, 3)
    return json.loads((output_directory / "report.json").read_text())


@mark_known_issue("time limits are missed at full size")
@pytest.mark.parametrize("scenario, seed", [
    ("scenarios/correlated-failures.toml", 7301),
    ("scenarios/double-grant.toml", 61),  # It has failed only on contended CPUs.
    ("benchmarks/scenarios/hot-region.toml", 101),
])
def test_full_size_run_keeps_promises(program, tmp_path, scenario, seed):
    violations = run_scenario(program, tmp_path / "out", scenario, seed)["violations"]
    assert_promise(not any(violations.values()), violations)


@mark_known_issue("some users of a storm take more than two epochs to change links")
def test_storms_leave_no_late_users(program, tmp_path):
    report = run_scenario(program, tmp_path / "out", "scenarios/zanthe-faults.toml", 7301)
    assert_promise(not any(report["late_storm_users"].values()), report["late_storm_users"])


@mark_known_issue("moving 100,000 customers during automatic splits causes slow_restore")
def test_mass_move_with_splits_keeps_promises(program, tmp_path):
    text = (REPOSITORY / "benchmarks/scenarios/customers.toml").read_text()
    scenario = tmp_path / "customers.toml"
    # With the default factor, a region splits at 500 users.
    text, line_count = re.subn(r"^region_split_factor = .*\n", "", text, flags=re.MULTILINE)
    assert line_count == 1
    scenario.write_text(text.replace("../..", str(REPOSITORY)))
    with Cluster(program, tmp_path / "state", scenario) as cluster:
        cluster.start_cluster()
        subprocess.run(
            [sys.executable, "benchmarks/admit_customers.py", cluster.directory, "--move"],
            cwd=REPOSITORY, env={**os.environ, "PYTHONPATH": "clients/python"}, check=True)
        violations = sum_report_counters(cluster, "violations")
        assert_promise(not violations, violations)


@mark_known_issue("with 42,000 satellites, planning around interference outlasts a leader's term")
def test_region_among_42000_satellites_admits_its_users(program, tmp_path):
    output = subprocess.check_output(
        [sys.executable, REPOSITORY / "benchmarks/measure_region.py", "rural",
         "--build", program.parent, "--output", tmp_path / "out"], text=True)
    admitted_count = int(re.search(r"^admitted_users (\d+)$", output, re.MULTILINE)[1])
    assert_promise(admitted_count >= 190_000, output)  # 95% of the region's users.
