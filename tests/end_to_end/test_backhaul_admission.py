"""Admission control under bent pipes, feeders and gateways, and what it names as the bottleneck."""

import json

import pytest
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
