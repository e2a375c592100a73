"""The ranks and rate limits of customers that move, on real processes."""

import collections
import concurrent.futures
import time

import pytest
from ring_cluster import TWO_REGIONS, create_users, list_users, move_users, start_ring


def list_served_users(client):
    return {state.user for state in client.list_terminals(admission="admitted")
            if state.granted_rate_bps >= state.min_rate_bps > 0}


def test_transfer_keeps_rate_limit(program, tmp_path):
    max_rate_bps = 2_000_000
    with start_ring(program, tmp_path, **TWO_REGIONS) as (_, client):
        users = [user for min_rate_bps in (0, 500_000) for user in create_users(
            client, 20, 54.3, min_rate_bps=min_rate_bps, max_rate_bps=max_rate_bps)]
        client.update_terminals({"user": user, "demand_bps": 5 * max_rate_bps} for user in users)
        time.sleep(3)
        move_users(client, users, 0, 55.7)
        excess_counts = collections.Counter()
        for _ in range(60):
            excess_counts.update(state.user for state in client.list_terminals()
                                 if state.granted_rate_bps > 1.2 * max_rate_bps)
            time.sleep(0.1)
        assert max(excess_counts.values(), default=0) < 15, excess_counts


def test_returning_leader_keeps_arrival_order(program, tmp_path):
    longitudes_deg = (165, -175, -150, -125, -100, -75, -50, -25, 40, 65, 90, 115, 140)
    with start_ring(program, tmp_path) as (cluster, client):
        client.create_terminals(
            {"lat_deg": 0, "lon_deg": lon_deg, "admission": {}} for lon_deg in longitudes_deg)
        time.sleep(2)
        late_groups = [create_users(client, 70, lon_deg, min_rate_bps=4_000_000)
                       for lon_deg in longitudes_deg[1:]]
        early_users = set(create_users(client, 30, longitudes_deg[0], min_rate_bps=4_000_000))
        cluster.run_command("fault", "pause", "controller:*")
        time.sleep(0.5)
        move_users(client, early_users, 0, 10.5)
        time.sleep(2)
        with concurrent.futures.ThreadPoolExecutor(len(late_groups)) as executor:
            moves = []
            for users in late_groups:
                moves.append(executor.submit(move_users, client, users, 0, 10.5))
                time.sleep(0.1)
            time.sleep(2)
        assert not any(move.exception() for move in moves)
        suspended_users = list_users(client, "suspended")
        if not (suspended_users and not suspended_users & early_users):
            pytest.skip("expected a shortage that suspends only late_groups")
        cluster.run_command("fault", "heal", "*")
        for _ in range(16):
            time.sleep(1)
            assert not list_users(client, "suspended") & early_users


def test_cell_entry_displaces_no_earlier_arrival(program, tmp_path):
    cell_lat_deg = 30.05
    (tmp_path / "cell.toml").write_text(
        f"[[ground_cells]]\nlat_deg = {cell_lat_deg}\nlon_deg = 10\nradius_km = 1\n")
    with start_ring(program, tmp_path, 'include = ["cell.toml"]') as (_, client):
        users = []
        for lon_deg in 10, 60, 110:
            create_users(client, 1, lon_deg)
            time.sleep(1)
            users += create_users(client, 30, lon_deg, min_rate_bps=10_000_000)
        late_users, early_users = users[:5], set(users[5:])
        for group, lat_deg in (late_users, cell_lat_deg - 0.012), (early_users, cell_lat_deg):
            move_users(client, group, lat_deg, 10)
            time.sleep(4)
        served_users = list_served_users(client)
        if not (served_users and served_users < early_users):
            pytest.skip("expected a full cell that serves only early_users")
        client.inject_fault("kill", "controller:*", None)
        move_users(client, late_users, cell_lat_deg, 10)
        time.sleep(4)
        displaced_users = served_users - list_served_users(client)
        assert not displaced_users
