"""Starts a cluster with several regions on the equator for one test."""

import contextlib

from lasting_cluster import Cluster

NETWORK = """
shells = [{ satellites = 48, planes = 1, inclination_deg = 0 }]
gateways = [
  { name = "a", zone = "a", lat_deg = 0, lon_deg = 9 },
  { name = "b", zone = "b", lat_deg = 4, lon_deg = 22 },
  { name = "c", zone = "c", lat_deg = -4, lon_deg = -2 },
]
scheduler = { region_user_count = 20, region_split_factor = 0 }
"""
POPULATION = """
[[populations]]
name = "town{index}"
count = 20
area = {{ lat_deg = 0, lon_deg = {lon_deg}, radius_km = 30 }}
"""


@contextlib.contextmanager
def start_regions(program, directory, longitudes_deg, suffix=""):
    """Yields a cluster with one region per longitude, and its client."""
    scenario = directory / "regions.toml"
    scenario.write_text(NETWORK + "".join(POPULATION.format(index=index, lon_deg=lon_deg)
                                          for index, lon_deg in enumerate(longitudes_deg)) + suffix)
    with Cluster(program, directory / "state", scenario) as cluster:
        cluster.start_cluster()
        yield cluster, cluster.connect_client()


def list_region_longitudes(client):
    regions = client.transport.send_request("GET", "/v1/network")["regions"]
    return [region["centre"][1] for region in regions]


def count_admissions(client):
    return sum(state.admission in ("admitted", "suspended") for state in client.list_terminals())
