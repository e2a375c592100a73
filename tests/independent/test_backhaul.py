"""Feeder links and gateways, in a simulation and with planted excesses."""

from dataclasses import replace

from .backhaul import find_backhaul_excesses


def test_both_checkers_agree_and_each_limit_is_checked(check_simulation):
    report, history = check_simulation("backhaul.toml")
    assert report["backhaul"]["full_gateway_count"] == 3
    assert report["backhaul"]["full_feeder_count"] > 0

    for table, column, subject in [("backhaul", "feeder_bps", "access_node"),
                                   ("backhaul", "capacity_bps", "gateway"),
                                   ("gateway_leases", "rate_bps", "access_node")]:
        rows = getattr(history, table)
        lowered = replace(history, **{table: rows.assign(**{column: rows[column] * 9 // 10})})
        assert subject in find_backhaul_excesses(lowered, epoch_count=200), column
