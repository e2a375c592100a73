"""Changes of terminals that their own region has not stored."""

import contextlib
import shutil

import skylease
from fallback_cluster import start_with_silent_deletion, try_call
from process_cluster import wait_until
from ring_cluster import apply_without_commit, start_ring


def test_only_committed_changes_are_confirmed(program, tmp_path):
    with start_ring(program, tmp_path) as (cluster, client):
        user = client.create_terminal(0, 10).user
        cluster.run_command("fault", "pause", "controller:*")
        apply_without_commit(client.create_terminal, 0, 10)
        cluster.run_command("down")
        for directory in list(cluster.directory.glob("*/terminal-host-*/")):
            if directory.is_dir():
                shutil.rmtree(directory)
        cluster.start_cluster()
        assert user in [state.user for state in cluster.connect_client().list_terminals()]


def test_deletion_survives_in_a_silent_fallback_region(program, tmp_path):
    with start_with_silent_deletion(program, tmp_path) as (cluster, user, directories):
        terminal = cluster.connect_client().get_terminal(user)
        wait_until(lambda: try_call(lambda: terminal.set_demand(5)))
        cluster.run_command("down")
        for directory in directories:
            shutil.rmtree(directory, ignore_errors=True)
            (tmp_path / directory.name).rename(directory)
        cluster.start_cluster()
        client = cluster.connect_client()

        def is_deleted():
            with contextlib.suppress(skylease.ApiError):
                return user not in [state.user for state in client.list_terminals()]
            return False

        wait_until(is_deleted)
