"""Open bugs in the service of terminals on real processes."""

import collections
import re
import time
from pathlib import Path

from expected_failure import assert_promise, mark_known_issue, poll_condition, require_precondition
from process_cluster import find_node_processes
from ring_cluster import TWO_REGIONS, create_users, list_users, move_users, start_ring


def list_served_users(client):
    return {state.user for state in client.list_terminals(admission="admitted")
            if state.granted_rate_bps >= state.min_rate_bps > 0}


@mark_known_issue("the old region's leases add to the new region's after a transfer")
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
        assert_promise(max(excess_counts.values(), default=0) < 15, excess_counts)


@mark_known_issue("a returning leader ranks a move by the epoch of its review")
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
        for users in late_groups:
            move_users(client, users, 0, 10.5)
            time.sleep(0.1)
        time.sleep(2)
        suspended_users = list_users(client, "suspended")
        require_precondition(suspended_users and not suspended_users & early_users,
                             "expected a shortage that suspends only late_groups")
        cluster.run_command("fault", "heal", "*")
        displaced_users = poll_condition(lambda: list_users(client, "suspended") & early_users, 16)
        assert_promise(not displaced_users, displaced_users)


@mark_known_issue("an external terminal keeps its rank when it enters a cell within its tile")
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
        require_precondition(served_users and served_users < early_users,
                             "expected a full cell that serves only early_users")
        client.inject_fault("kill", "controller:*", None)
        move_users(client, late_users, cell_lat_deg, 10)
        time.sleep(4)
        displaced_users = served_users - list_served_users(client)
        assert_promise(not displaced_users, displaced_users)


@mark_known_issue("a terminal host never frees a deleted terminal")
def test_deleted_terminals_free_memory(program, tmp_path):
    batch_size, batch_count = 1000, 40
    with start_ring(program, tmp_path) as (cluster, client):
        paths = [Path(f"/proc/{pid}/status") for name, pid
                 in find_node_processes(cluster.directory).items() if "terminal-host" in name]
        sizes_kib = []
        for _ in range(2):  # The first pass fills the allocator's pools.
            for _ in range(batch_count):
                states = client.create_terminals([{"lat_deg": 0, "lon_deg": 10}] * batch_size)
                client.delete_terminals(state.user for state in states)
            time.sleep(5)
            sizes_kib.append(
                sum(int(re.search(r"RssAnon:\s+(\d+)", path.read_text())[1]) for path in paths))
        bytes_per_terminal = 1024 * (sizes_kib[1] - sizes_kib[0]) // (batch_size * batch_count)
        assert_promise(bytes_per_terminal < 256, f"{bytes_per_terminal = }")
