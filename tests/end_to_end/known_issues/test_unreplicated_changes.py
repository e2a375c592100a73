"""Changes of terminals that their own region cannot store."""

import shutil

from expected_failure import assert_promise, mark_known_issue, poll_condition
from fallback_cluster import start_with_silent_deletion, try_call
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


@mark_known_issue("a host shows older settings while the only region with newer ones is silent")
def test_deleted_terminal_is_not_shown_while_its_fallback_region_is_silent(program, tmp_path):
    with start_with_silent_deletion(program, tmp_path) as (cluster, user, _):
        terminal = cluster.connect_client().get_terminal(user)
        is_shown = poll_condition(lambda: try_call(terminal.get_state), 10)
        assert_promise(not is_shown, f"user {user} is shown")
