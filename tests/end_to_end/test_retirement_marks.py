"""Retiring an access node updates the protection of the minimums that are already admitted."""

import time

import pytest
from process_cluster import wait_until
from region_cluster import start_regions

CELLS = "".join(f'[[ground_cells]]\nname = "cell{index}"\nlat_deg = {lat_deg}\nlon_deg = 10\n'
                for index, lat_deg in enumerate((80, 80.01)))
# One of every four satellites remains, which leaves gaps in the ring's coverage.
SATELLITES = [f"satellite:main.0.{index}" for index in range(48) if index % 4]


@pytest.mark.parametrize("lat_deg, selectors", [(80, ["cell:cell1"]), (0, SATELLITES)])
def test_retirement_marks_minimums_as_unprotected(program, tmp_path, lat_deg, selectors):
    with start_regions(program, tmp_path, (10,), CELLS) as (cluster, client):
        client.create_terminals(
            [{"lat_deg": lat_deg, "lon_deg": 10, "admission": {"min_rate_bps": 100_000}}] * 100)
        client.wait_for_answers(timeout_s=60)

        def list_answers():
            return [(state.admission, state.reason) for state in client.list_terminals()]

        assert ("admitted", None) in list_answers()
        cluster.run_command("apply", "--force", "--retire", *selectors)
        wait_until(lambda: all(reason == "unprotected" for _, reason in list_answers()))


def test_scheduled_resize_of_a_cell_marks_nobody(program, tmp_path):
    with start_regions(program, tmp_path, (10,), CELLS) as (cluster, client):
        client.create_terminals(
            [{"lat_deg": 80, "lon_deg": 10, "admission": {"min_rate_bps": 100_000}}] * 10)
        client.wait_for_answers(timeout_s=60)

        def list_marked_users():
            return [state.user for state in client.list_terminals()
                    if state.reason == "unprotected"]

        initial_users = list_marked_users()
        assert len(initial_users) < 10
        path = tmp_path / "cells.csv"
        path.write_text("name,lat_deg,lon_deg,radius_km\ncell1,80.01,10,20\n")
        cluster.run_command("apply", "--retire", "cell:cell1", "--cells", path, "--epoch", 36_000)
        time.sleep(6)
        assert list_marked_users() == initial_users


def test_cell_that_starts_later_does_not_hide_a_retirement(program, tmp_path):
    with start_regions(program, tmp_path, (10,), CELLS) as (cluster, client):
        client.create_terminals(
            [{"lat_deg": 80, "lon_deg": 10, "admission": {"min_rate_bps": 100_000}}] * 10)
        wait_until(lambda: all(state.admission == "admitted" for state in client.list_terminals()))
        path = tmp_path / "cells.csv"
        path.write_text("name,lat_deg,lon_deg\ncell2,80.005,10\n")
        cluster.run_command("apply", "--cells", path, "--epoch", 36_000)
        assert any(state.reason is None for state in client.list_terminals())
        cluster.run_command("apply", "--force", "--retire", "cell:cell1")
        wait_until(lambda: all(state.reason == "unprotected" for state in client.list_terminals()))


def test_retirement_without_a_leader_marks_minimums(program, tmp_path):
    with start_regions(program, tmp_path, (10,), CELLS) as (cluster, client):
        client.create_terminals(
            [{"lat_deg": 80, "lon_deg": 10, "admission": {"min_rate_bps": 100_000}}])

        def list_answers():
            return [(state.admission, state.reason) for state in client.list_terminals()]

        wait_until(lambda: list_answers() == [("admitted", None)])
        client.inject_fault("kill", "controller:0.*", 5)
        cluster.run_command("apply", "--force", "--retire", "cell:cell1")
        wait_until(lambda: list_answers() == [("admitted", "unprotected")])


def test_apply_considers_retirements_that_are_pending_beyond_its_forecast(program, tmp_path):
    third_cell = '[[ground_cells]]\nname = "cell2"\nlat_deg = 80.005\nlon_deg = 10\n'
    with start_regions(program, tmp_path, (10,), CELLS + third_cell) as (cluster, client):
        client.create_terminals([{"lat_deg": 80, "lon_deg": 10, "admission": {
            "min_rate_bps": 100_000, "require_protection": True}}])
        client.wait_for_answers(timeout_s=60)
        result = cluster.run_command("apply", "--retire", "cell:cell0", "--at", 108_000)
        assert "lose their protection" in cluster.read_error("apply", "--retire", "cell:cell1")
        # A later time postpones nothing, and the output says so.
        repeated = cluster.run_command("apply", "--retire", "cell:cell0", "--at", 108_100)
        assert repeated["epoch"] == result["epoch"]
        later = cluster.run_command("apply", "--retire", "cell:cell0", "--at", 200_000)
        assert [record["reason"] for record in later["skipped_records"]] == ["retires earlier"]
