"""Changes of terminals that their own region cannot store."""

import contextlib
import shutil

import skylease
from expected_failure import assert_promise, mark_known_issue, poll_condition
from process_cluster import wait_until
from region_cluster import start_regions
from ring_cluster import start_ring


@mark_known_issue("a change is confirmed without a copy while no region has a quorum")
def test_confirmed_terminal_survives_the_loss_of_its_machine(program, tmp_path):
    with start_ring(program, tmp_path) as (cluster, client):
        cluster.run_command("fault", "pause", "controller:*")
        user = client.create_terminal(0, 10).user
        cluster.run_command("down")
        for directory in list(cluster.directory.glob("*/terminal-host-*/")):
            if directory.is_dir():
                shutil.rmtree(directory)
        cluster.start_cluster()
        users = [state.user for state in cluster.connect_client().list_terminals()]
        assert_promise(user in users, users)


def try_call(call):
    """Returns whether `call` raised no ApiError."""
    with contextlib.suppress(skylease.ApiError):
        call()
        return True
    return False


@mark_known_issue("a change of an outdated terminal overrides the copy of a silent fallback region")
def test_deletion_survives_in_a_silent_fallback_region(program, tmp_path):
    with start_regions(program, tmp_path, (10, 70)) as (cluster, client):
        user = client.create_terminal(0, 10).user  # Region 0 has its copy.
        logs = {path: path.read_bytes() for path in cluster.directory.glob("*/*/terminals.log*")}
        cluster.run_command("fault", "pause", "controller:0.*")
        client.delete_terminal(user)
        cluster.run_command("down")
        for path, contents in logs.items():
            path.write_bytes(contents)
        # Without a majority of its logs, region 1 has no leader after the start.
        directories = sorted(cluster.directory.glob("data/controller-*"))[3:]
        for directory in directories:
            directory.rename(tmp_path / directory.name)
        cluster.run_program("up", "--state", cluster.directory, "--timeout-s", 5,
                            expected_statuses=(3,))
        wait_until((cluster.directory / "api.json").exists)
        terminal = cluster.connect_client().get_terminal(user)
        poll_condition(lambda: try_call(lambda: terminal.set_demand(5)), 20)
        cluster.run_command("down")
        for directory in directories:
            shutil.rmtree(directory, ignore_errors=True)
            (tmp_path / directory.name).rename(directory)
        cluster.start_cluster()
        client = cluster.connect_client()
        wait_until(lambda: try_call(lambda: list(client.list_terminals())))
        users = [state.user for state in client.list_terminals()]
        assert_promise(user not in users, users)
