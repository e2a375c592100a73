"""Feeder links and gateways, in a simulation and with planted excesses."""

from dataclasses import replace
from pathlib import Path

from .backhaul import find_backhaul_excesses
from .check import Parameters, check_history, export_coverage, find_disagreements, read_report
from .tables import export_history


def test_both_checkers_agree_and_each_limit_is_checked(program, run_skylease, tmp_path):
    directory = tmp_path / "out"
    run_skylease("simulate", Path(__file__).with_name("backhaul.toml"), "--output", directory)
    report = read_report(directory)
    history = export_history(program, [directory])
    coverage = export_coverage(program, [directory], [range(len(history.users))])
    parameters = Parameters(report["duration_s"], report["warmup_s"], replica_count=3)
    result = check_history(history, coverage, parameters)

    assert result.count_violations() == {}, result.format_violations()
    assert find_disagreements(result, report) == []
    assert report["backhaul"]["full_gateway_count"] == 3
    assert report["backhaul"]["full_feeder_count"] > 0

    for table, column, subject in [("backhaul", "feeder_bps", "access_node"),
                                   ("backhaul", "capacity_bps", "gateway"),
                                   ("gateway_leases", "rate_bps", "access_node")]:
        rows = getattr(history, table)
        lowered = replace(history, **{table: rows.assign(**{column: rows[column] * 9 // 10})})
        assert subject in find_backhaul_excesses(lowered, epoch_count=200), column
