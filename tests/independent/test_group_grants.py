"""Both checkers verify a run in which group grants recover most idle users."""

import subprocess
from pathlib import Path

from .check import Parameters, check_history, export_coverage, find_disagreements, read_report
from .tables import export_history

SCENARIO = Path(__file__).with_name("group_grants.toml")


def test_group_grants_keep_all_promises(program, tmp_path):
    directory = tmp_path / "out"
    subprocess.run([program, "simulate", SCENARIO, "--output", directory], timeout=300, check=True)
    report = read_report(directory)
    history = export_history(program, [directory])
    coverage = export_coverage(program, [directory], [range(len(history.users))])
    parameters = Parameters(report["duration_s"], report["warmup_s"], is_simulated=True)
    result = check_history(history, coverage, parameters, job_count=2)

    assert find_disagreements(result, report) == [], result.format_violations()
    assert result.count_violations() == {}, result.format_violations()
    grants = history.grants
    turns = grants[(grants.origin == "restore") & (grants.unit_count == 1)
                   & (grants.end_epoch == grants.version + 1)]
    assert turns.user.nunique() > len(history.users) / 2
