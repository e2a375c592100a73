"""Paired grants, in a simulation and with planted shortfalls."""

from dataclasses import replace
from pathlib import Path

from .check import Parameters, check_history, export_coverage, read_report
from .tables import export_history


def test_both_checkers_agree_and_each_shortfall_is_found(program, run_skylease, tmp_path):
    directory = tmp_path / "out"
    run_skylease("simulate", Path(__file__).with_name("uplink.toml"), "--output", directory)
    report = read_report(directory)
    history = export_history(program, [directory])
    users = range(len(history.users))
    [(_, coverage)] = export_coverage(program, [directory], [users], has_uplink=True)
    parameters = Parameters(report["duration_s"], report["warmup_s"], replica_count=3)
    result = check_history(history, [(users, coverage)], parameters)

    assert result.count_violations() == {}, result.format_violations()
    assert not any(report["violations"].values())
    # This checker divides the power optimally, and terminals greedily. That matters only to
    # suspended users whose units are just below their minimum.
    counts, reported_counts = result.findings.counts, report["min_rate_user_epochs"]
    assert counts["minimum_epochs"] == reported_counts["total"]
    assert 0.9 * reported_counts["lost"] <= counts["lost_epochs"] <= reported_counts["lost"]
    assert report["admissions"]["admitted_minimums"] == len(users)
    assert report["min_rate_user_epochs"]["lost_by_cause"]["suspended"] > 0
    assert report["directions"]["uplink"]["share_of_bound"] > 0.7

    admissions = history.admissions.assign(min_uplink_bps=3 * history.admissions.min_uplink_bps)
    weaker = coverage.assign(uplink_block_snr_db=coverage.uplink_block_snr_db - 15)
    for planted, rows in (replace(history, admissions=admissions), coverage), (history, weaker):
        result = check_history(planted, [(users, rows)], parameters)
        assert "unserved_minimum" in result.count_violations()
