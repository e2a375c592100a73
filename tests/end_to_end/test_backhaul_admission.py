"""Admission control under bent pipes, feeders and gateways, and what it names as the bottleneck."""

import json

import pytest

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
