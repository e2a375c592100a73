"""The independent check of a loaded network under every fault action."""

import subprocess
from pathlib import Path

import pytest

from .check import Parameters, check_history, export_coverage, find_disagreements, read_report
from .safety import check_safety
from .tables import export_history

SCENARIO = Path(__file__).with_name("overlapping_faults.toml")
ACTIONS = "kill pause cut hold replay clock_step slow_disk full_disk rerequest".split()
# Above this p99.9 the machine did not keep up with real time. A simulation has no lag.
MAX_GENERATOR_LAG_MS = 20


@pytest.mark.parametrize("command", ["simulate", "run"])
def test_all_promises_hold(program, tmp_path, command):
    directory = tmp_path / "out"
    process = subprocess.run([program, command, SCENARIO, "--output", directory], timeout=900)
    report = read_report(directory)
    history = export_history(program, [directory])
    coverage = export_coverage(program, [directory], [range(len(history.users))])
    parameters = Parameters(
        report["duration_s"],
        report["warmup_s"],
        has_radio_loss=True,
        is_simulated=report["simulated"],
    )
    result = check_history(history, coverage, parameters, job_count=2)

    assert find_disagreements(result, report) == [], result.format_violations()
    assert not any(map(len, check_safety(history, Parameters.max_links).values()))
    lag_ms = report["generator_lag_ms"]["p999"]
    if process.returncode == 1 and lag_ms > MAX_GENERATOR_LAG_MS:
        pytest.skip(f"safety holds; deadlines cannot be judged at a generator lag of {lag_ms} ms")
    assert result.count_violations() == {}, result.format_violations()
    assert process.returncode == 0

    # The promises did not hold vacuously.
    assert set(history.faults.action) == set(ACTIONS)
    assert {"admitted", "refused", "released"} <= set(history.admissions.event)
    assert "stale_term" in set(history.plans.result)
    assert history.grants.term.nunique() >= 5
    assert result.findings.counts["link_drops"] > 1000
    assert result.findings.counts["minimum_epochs"] > 250_000
