"""A terminal host or a region starts from an older directory."""

import os
import shutil
import signal

from expected_failure import assert_promise, mark_known_issue, require_precondition
from process_cluster import export_table, find_node_processes, wait_until
from ring_cluster import create_users, start_ring

CUSTOMER_HOST = "terminal-host-2"
EPOCHS_PER_SECOND = 10


def run_for(cluster, duration_s):
    cluster.wait_until_time(cluster.get_status()["time_s"] + duration_s)


def export_user_rows(run_skylease, cluster, table, user):
    cluster.run_command("down")
    rows = export_table(run_skylease, cluster.directory, table)
    return [row for row in rows if int(row["user"]) == user]


@mark_known_issue("an outdated minimum holds floors at its old position until it is rebuilt")
def test_outdated_minimum_holds_nothing_at_its_old_position(program, run_skylease, tmp_path):
    with start_ring(program, tmp_path) as (cluster, client):
        [user] = create_users(client, 1, 10, min_rate_bps=128_000)
        logs = {path: path.read_bytes()
                for path in cluster.directory.glob(f"*/{CUSTOMER_HOST}/terminals.log*")}
        client.get_terminal(user).set_position(70, 10)  # Nothing covers this position.
        run_for(cluster, 3)
        cluster.run_command("fault", "pause", "controller:*")
        pid = find_node_processes(cluster.directory)[CUSTOMER_HOST]
        os.kill(pid, signal.SIGSTOP)
        for path, contents in logs.items():
            path.write_bytes(contents)
        restart_epoch = EPOCHS_PER_SECOND * cluster.get_status()["time_s"]
        os.kill(pid, signal.SIGKILL)
        run_for(cluster, 6)
        cluster.run_command("fault", "heal", "*")
        run_for(cluster, 8)
        grants = [row for row in export_user_rows(run_skylease, cluster, "grants", user)
                  if int(row["start_epoch"]) > restart_epoch]
        assert_promise(not grants, grants[:1])


@mark_known_issue("a higher minimum that a ledger has lost is decided again, with a later rank")
def test_higher_minimum_keeps_its_rank_in_an_older_ledger(program, run_skylease, tmp_path):
    with start_ring(program, tmp_path) as (cluster, client):
        [user] = create_users(client, 1, 10, min_rate_bps=128_000)
        cluster.run_command("down")
        directories = list(cluster.directory.glob("data/controller-*"))
        for directory in directories:
            shutil.copytree(directory, tmp_path / directory.name)
        cluster.start_cluster()
        state = cluster.connect_client().get_terminal(user).request_admission(256_000)
        require_precondition(state.min_rate_bps == 256_000, "expected the change to be accepted")
        run_for(cluster, 2)
        cluster.run_command("down")
        for directory in directories:
            shutil.rmtree(directory)
            (tmp_path / directory.name).rename(directory)
        cluster.start_cluster()
        terminal = cluster.connect_client().get_terminal(user)
        run_for(cluster, 5)
        wait_until(lambda: not terminal.get_state().change_pending)
        epochs = {row["admission_epoch"]
                  for row in export_user_rows(run_skylease, cluster, "admissions", user)
                  if row["event"] == "admitted" and row["min_rate_bps"] == "256000"}
        assert_promise(len(epochs) == 1, epochs)
