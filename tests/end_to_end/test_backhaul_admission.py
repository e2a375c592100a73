"""Admission control under backhaul and uplink limits, and what it names as the bottleneck."""

import json

import pytest
import skylease
from lasting_cluster import Cluster

RING = """
[[payloads]]
name = "payload"
{payload}

[[shells]]
payload = "payload"
satellites = 72
planes = 1
inclination_deg = 0

[[gateways]]
name = "large"
lat_deg = 1
lon_deg = 10

[[gateways]]
name = "small"
lat_deg = -1
lon_deg = 10
{gateway}
"""
SHIPS = """
[[populations]]
name = "ships"
count = 150
min_rate_kbps = 2000
area = { lat_deg = 0, lon_deg = 10, radius_km = 10 }
"""
BENT_PIPE = "inter_satellite_links = false"
SMALL_GATEWAY = "capacity_gbps = 0.1"


@pytest.mark.parametrize("payload, gateway, kind, node, capacities", [
    ("", "", "downlink", None, range(150, 1000)),
    ("feeder_gbps = 0.05", "", "feeder", None, range(86, 91)),
    ("", SMALL_GATEWAY, "gateway", None, range(43, 46)),
    (BENT_PIPE, SMALL_GATEWAY, "gateway", "gateway:small", range(43, 46)),
])
def test_capacity_names_the_bottleneck(run_skylease, tmp_path, payload, gateway, kind, node,
                                       capacities):
    path = tmp_path / "scenario.toml"
    path.write_text(RING.format(payload=payload, gateway=gateway) + SHIPS)
    arguments = ("capacity", path, "--population", "ships", "--horizon-h", "0")
    result = json.loads(run_skylease(*arguments, "--json").stdout)
    assert result["capacity"] in capacities
    assert (result["bottleneck"]["kind"], result["bottleneck"]["node"]) == (kind, node)
    assert f"Bottleneck      {node or kind} at" in run_skylease(*arguments).stdout


def test_refusals_name_the_bottleneck(program, tmp_path):
    path = tmp_path / "scenario.toml"
    path.write_text(RING.format(payload=BENT_PIPE, gateway=SMALL_GATEWAY).replace("= 72", "= 48")
                    + SHIPS.replace("count = 150", "count = 1"))
    with Cluster(program, tmp_path / "state", path) as cluster:
        cluster.start_cluster()
        client = cluster.connect_client()
        terminal = client.create_terminal(lat_deg=0, lon_deg=10)
        refused = terminal.request_admission(min_rate_bps=95_000_000)
        assert (refused.admission, refused.reason) == ("refused", "no_capacity")
        assert (refused.bottleneck.kind, refused.bottleneck.node) == ("gateway", "gateway:small")
        assert 0 <= refused.bottleneck.time_s < 26 * 3600

        admitted = terminal.request_admission(min_rate_bps=1_000_000)
        assert (admitted.admission, admitted.bottleneck) == ("admitted", None)

        changed = terminal.request_admission(min_rate_bps=2_000_000_000)
        assert (changed.min_rate_bps, changed.change_refusal) == (1_000_000, "no_capacity")
        assert changed.bottleneck.kind == "downlink"


def test_capacity_names_the_uplink_when_it_binds(run_skylease, tmp_path):
    def estimate_capacity(keys):
        path = tmp_path / "scenario.toml"
        path.write_text(RING.format(payload="", gateway="") + SHIPS + keys)
        arguments = ("capacity", path, "--population", "ships", "--horizon-h", "0", "--json")
        return json.loads(run_skylease(*arguments).stdout)

    plain, quarter, symmetric = map(
        estimate_capacity, ["", "min_uplink_kbps = 500", "min_uplink_kbps = 2000"])
    assert (quarter["capacity"], quarter["bottleneck"]["kind"]) == (plain["capacity"], "downlink")
    assert symmetric["bottleneck"]["kind"] == "uplink"
    assert symmetric["capacity"] == pytest.approx(plain["capacity"] / 2, rel=0.05)
    assert (symmetric["min_rate_kbps"], symmetric["min_uplink_kbps"]) == (2000, 2000)


def test_uplink_terms_are_served_refused_and_durable(program, tmp_path):
    path = tmp_path / "scenario.toml"
    path.write_text(RING.format(payload="", gateway="").replace("= 72", "= 48")
                    + SHIPS.replace("count = 150", "count = 1"))
    terms = dict(min_rate_bps=128_000, max_rate_bps=2_048_000, min_uplink_bps=256_000,
                 max_uplink_bps=512_000)
    with Cluster(program, tmp_path / "state", path) as cluster:
        cluster.start_cluster()
        terminal = cluster.connect_client().create_terminal(lat_deg=0, lon_deg=10)
        admitted = terminal.request_admission(**terms)
        assert admitted.admission == "admitted"
        assert {key: getattr(admitted, key) for key in terms} == terms
        terminal.wait_until(lambda state: state.uplink_rate_bps >= 256_000)

        assert terminal.set_demand(0, uplink_demand_bps=9_000_000).uplink_demand_bps == 512_000
        terminal.wait_until(lambda state: state.uplink_rate_bps >= 512_000)

        changed = terminal.request_admission(min_rate_bps=128_000, min_uplink_bps=120_000_000)
        assert (changed.min_uplink_bps, changed.change_refusal) == (256_000, "no_capacity")
        assert changed.bottleneck.kind == "uplink"
        with pytest.raises(skylease.ApiError, match="at least 256000 with min_uplink_bps = 256000"):
            terminal.request_admission(min_uplink_bps=256_000, max_uplink_bps=1000)

        cluster.run_command("down")
        cluster.start_cluster()
        terminal = cluster.connect_client().get_terminal(terminal.user)
        restored = terminal.wait_until(lambda state: state.uplink_rate_bps >= 512_000, 30)
        assert {key: getattr(restored, key) for key in terms} == terms
