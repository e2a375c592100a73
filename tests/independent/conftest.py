from pathlib import Path

import pytest

from .check import Parameters, check_history, export_coverage, find_disagreements, read_report
from .planted_run import PlantedRun
from .tables import export_history


@pytest.fixture
def run():
    return PlantedRun()


@pytest.fixture(params=[0, 1], ids=["at_limit", "over_limit"])
def excess(request):
    return request.param


@pytest.fixture
def check_simulation(program, run_skylease, tmp_path):
    """Returns a function that simulates a scenario of this directory with three replicas, requires
    that both checkers pass it, and returns its report and history."""

    def check_scenario(file_name):
        directory = tmp_path / "out"
        run_skylease("simulate", Path(__file__).with_name(file_name), "--output", directory)
        report = read_report(directory)
        history = export_history(program, [directory])
        coverage = export_coverage(program, [directory], [range(len(history.users))])
        parameters = Parameters(report["duration_s"], report["warmup_s"], replica_count=3)
        result = check_history(history, coverage, parameters)
        assert result.count_violations() == {}, result.format_violations()
        assert find_disagreements(result, report) == []
        return report, history

    return check_scenario
