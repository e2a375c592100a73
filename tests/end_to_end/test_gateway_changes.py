"""Commands refuse to take gateways from the minimums that need them."""

import pytest

from lasting_cluster import Cluster
from process_cluster import wait_until

MINIMUM_COUNT = 50
SCENARIO = """
payloads = [{{ name = "ring", inter_satellite_links = {has_links} }}]
shells = [{{ satellites = 48, planes = 1, inclination_deg = 0.1, payload = "ring" }}]
gateways = [
  {{ name = "a", zone = "a", lat_deg = 0, lon_deg = 58, capacity_gbps = 0.025 }},
  {{ name = "b", zone = "b", lat_deg = 1, lon_deg = 60, capacity_gbps = 0.025 }},
  {{ name = "c", zone = "c", lat_deg = -1, lon_deg = 62, capacity_gbps = 0.025 }},
  {{ name = "d", zone = "c", lat_deg = -1, lon_deg = 59, capacity_gbps = 0.025 }},
  {distant_gateway}
]

[[populations]]
name = "town"
count = {count}
min_rate_kbps = 1000
arrival_s = [0, 0.5]
area = {{ lat_deg = 0, lon_deg = 60, radius_km = 30 }}
"""
# No bent pipe above the users sees it.
DISTANT_GATEWAY = '{ name = "e", zone = "c", lat_deg = 0, lon_deg = -120, capacity_gbps = 0.025 }'


def make_cluster(program, directory, has_bent_pipes):
    path = directory / "scenario.toml"
    path.write_text(SCENARIO.format(has_links=str(not has_bent_pipes).lower(), count=MINIMUM_COUNT,
                                    distant_gateway=DISTANT_GATEWAY if has_bent_pipes else ""))
    return Cluster(program, directory / "state", path)


def start_serving(cluster):
    cluster.start_cluster()
    wait_until(lambda: cluster.get_status()["users"]["minimums_served"] == MINIMUM_COUNT)


@pytest.mark.parametrize("has_bent_pipes", [False, True])
def test_drain_refuses_gateways_that_the_minimums_need(program, tmp_path, has_bent_pipes):
    with make_cluster(program, tmp_path, has_bent_pipes) as cluster:
        start_serving(cluster)
        error = cluster.read_error("drain", "gateway:a", "gateway:b")
        assert "the other gateways lack" in error and "apply --gateways" in error
        assert cluster.get_status()["nodes_draining"] == []
        cluster.run_command("drain", "gateway:a")
        for command in ("drain", "restart"):
            assert "the other gateways lack" in cluster.read_error(command, "gateway:b")
        assert cluster.get_status()["nodes_draining"] == ["gateway:a"]
        wait_until(lambda: cluster.get_status()["users"]["minimums_served"] == MINIMUM_COUNT)


def test_apply_refuses_to_move_the_gateways_of_bent_pipes_away(program, tmp_path):
    path = tmp_path / "gateways.csv"
    with make_cluster(program, tmp_path, has_bent_pipes=True) as cluster:
        start_serving(cluster)
        path.write_text("name,lat,lon\n" + "".join(f"{name},0,-60\n" for name in "abcd"))
        assert "lose their coverage" in cluster.read_error("apply", "--gateways", path)
        path.write_text("name,lat,lon\na,0,59\n")
        assert cluster.run_command("apply", "--gateways", path)["moved_gateways"] == ["a"]
