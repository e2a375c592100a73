"""Minimums must fit for a day, and `apply` and `status` name those that will not."""

import datetime
import json
import time

import pytest
from lasting_cluster import write_ring
from process_cluster import wait_until
from region_cluster import start_regions
from ring_cluster import create_users, list_users, read_samples, start_ring

PORT = """
element_files = [{{ path = "{data_directory}/oneweb.omm.json" }}]
gateways = [{{ path = "{data_directory}/gateways.geojson" }}]
run = {{ start = 2026-11-08T{hour:02}:00:00Z }}

[[populations]]
name = "port"
count = 120
area = {{ lat_deg = 1.2, lon_deg = 103.8, radius_km = 15 }}
min_rate_kbps = 10000
"""
EVERY_FOURTH_SATELLITE = [f"satellite:main.0.{index}" for index in range(0, 48, 4)]


@pytest.fixture
def write_port(data_directory, tmp_path):
    def write_file(hour):
        path = tmp_path / "port.toml"
        path.write_text(PORT.format(data_directory=data_directory, hour=hour))
        return path

    return write_file


def test_capacity_covers_the_worst_hour_of_the_day(run_skylease, write_port):
    def estimate_capacity(hour, *options):
        arguments = ("capacity", write_port(hour), "--population", "port", "--json", *options)
        return json.loads(run_skylease(*arguments).stdout)

    best_orbit, worst_orbit = (estimate_capacity(hour, "--horizon-h", 0)["capacity"]
                               for hour in (2, 6))
    assert best_orbit > 2 * worst_orbit
    assert estimate_capacity(2, "--horizon-h", 3)["capacity"] > 1.2 * worst_orbit
    day = estimate_capacity(2)
    assert day["horizon_h"] == 24
    assert day["capacity"] == pytest.approx(worst_orbit, rel=0.1)
    assert 1.2 * day["capacity"] < day["capacity_999"] < best_orbit
    assert day["tightest"]["time_s"] > 3 * 3600


@pytest.mark.parametrize("hours", ["-1", "169", "nan", "day"])
def test_capacity_rejects_a_bad_horizon(run_skylease, write_port, hours):
    arguments = ("capacity", write_port(2), "--population", "port", "--horizon-h", hours)
    assert "from 0 to 168" in run_skylease(*arguments, expected_status=2).stderr


def fill_area(client, lon_deg=70):
    users = create_users(client, 120, lon_deg, min_rate_bps=5_000_000)
    assert 0 < len(users) < 120
    client.delete_terminals(list_users(client, "refused"))
    return users


def test_retirement_needs_room_for_minimums_that_are_being_admitted(program, tmp_path):
    with start_regions(program, tmp_path, (10, 60)) as (cluster, client):
        # The ledgers get the admissions long after the registry has held their capacity.
        cluster.run_command("fault", "slow_disk", "controller:*", "sync_ms=700")
        client.transport.send_request("POST", "/v1/batch/create", {"terminals": 21 * [
            {"lat_deg": 0, "lon_deg": 70, "admission": {"min_rate_bps": 20_000_000}}]})
        time.sleep(0.4)
        result = cluster.run_program("apply", "--state", cluster.directory, "--retire",
                                     *EVERY_FOURTH_SATELLITE, expected_statuses=(0, 2))
        cluster.run_command("fault", "heal", "controller:*")
        wait_until(lambda: not list_users(client, "requesting"))
        if result.returncode == 0:
            # The requests were tested against the new network, which carries about half.
            assert len(list_users(client, "admitted")) < 14
        else:
            assert "minimums do not fit" in result.stderr
            changes = cluster.run_command("apply", "--force", "--retire", *EVERY_FOURTH_SATELLITE)
            assert len(changes["retired_satellites"]) == len(EVERY_FOURTH_SATELLITE)


def test_retirement_needs_room_for_the_admitted_minimums(program, tmp_path):
    with start_regions(program, tmp_path, (10, 60)) as (cluster, client):
        users = fill_area(client)
        error = cluster.read_error("apply", "--retire", *EVERY_FOURTH_SATELLITE)
        assert f"of {len(users)} minimums do not fit near latitude" in error and "--force" in error

        changes = cluster.run_command("apply", "--force", "--at", 36_000,
                                      "--retire", *EVERY_FOURTH_SATELLITE)
        assert len(changes["retired_satellites"]) == 12
        (loss,) = changes["losses"]
        assert loss["kind"] == "capacity" and loss["minimum_count"] == len(users)
        assert loss["lon_deg"] == pytest.approx(70, abs=0.5) and loss["time_s"] >= 36_000
        assert 0.4 * len(users) < loss["count"] < 0.7 * len(users)

        wait_until(lambda: cluster.get_status()["shortfalls"])
        (shortfall,) = cluster.get_status()["shortfalls"]
        assert shortfall["tile"] == loss["tile"] and shortfall["time_s"] >= 36_000
        assert shortfall["count"] == pytest.approx(loss["count"], abs=2)
        text = cluster.run_program("status", "--state", cluster.directory).stdout
        assert f"{shortfall['count']} of {len(users)} minimums will not fit near" in text
        wait_until(lambda: sum(read_samples(client, "skylease_shortfall_minimums")) > 0)
        timestamp_s = max(read_samples(client, "skylease_shortfall_timestamp_seconds"))
        assert timestamp_s == pytest.approx(
            datetime.datetime.fromisoformat(shortfall["time"]).timestamp(), abs=24 * 3600)
        assert not create_users(client, 1, 70, min_rate_bps=5_000_000)

        client.delete_terminals(users[:shortfall["count"] + 2])
        wait_until(lambda: cluster.get_status()["shortfalls"] == [])


def test_new_elements_apply_although_minimums_lose_their_protection(program, tmp_path):
    with start_ring(program, tmp_path) as (cluster, client):
        assert len(create_users(client, 3, 70, min_rate_bps=128_000)) == 3
        neighbours = ("satellite:1", "satellite:2")
        assert "minimums lose their protection" in cluster.read_error(
            "apply", "--retire", *neighbours)

        elements = write_ring(tmp_path / "update.csv", satellite_count=2)
        elements.write_text(elements.read_text().replace(",0.0001,0.1,", ",0.0001,80,"))
        changes = cluster.run_command("apply", "--elements", elements)
        assert changes["updated_satellites"] == ["1", "2"]
        assert [(loss["kind"], loss["count"]) for loss in changes["losses"]
                if loss["lon_deg"] > 60] == [("protection", 3)]


def test_retirement_without_a_leader_needs_force(program, tmp_path):
    with start_ring(program, tmp_path) as (cluster, _):
        cluster.run_command("fault", "kill", "controller:*")
        assert "region 0 has no leader" in cluster.read_error("apply", "--retire", "satellite:40")
        changes = cluster.run_command("apply", "--force", "--retire", "satellite:40")
        assert changes["retired_satellites"] == ["40"]
