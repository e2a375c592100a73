"""Beam grids, bandwidths and terminal types, in a simulation and with a planted beam."""

from dataclasses import replace

from .safety import find_overcommits

# Bits/s/Hz of the 3GPP 64-QAM CQI table.
EFFICIENCIES = [0.1523, 0.2344, 0.3770, 0.6016, 0.8770, 1.1758, 1.4766, 1.9141, 2.4063, 2.7305,
                3.3223, 3.9023, 4.5234, 5.1152, 5.5547]


def test_both_checkers_agree_and_grants_follow_the_payloads(check_simulation):
    report, history = check_simulation("payloads.toml")

    grants = history.grants[history.grants.unit_count > 0].merge(history.access_nodes)
    assert set(grants.bandwidth_mhz) == {25, 144, 400}
    assert grants.beam.max() >= 32
    for bandwidth_mhz, rows in grants.groupby("bandwidth_mhz"):
        for unit_rate_bps in set(rows.rate_bps / rows.unit_count):
            assert any(abs(efficiency * bandwidth_mhz * 94 - unit_rate_bps) <= 1
                       for efficiency in EFFICIENCIES)

    nodes = history.access_nodes
    narrowed = replace(history, access_nodes=nodes.assign(beam_count=nodes.beam_count.clip(0, 16)))
    assert len(find_overcommits(narrowed)) >= (grants.beam >= 16).sum()
