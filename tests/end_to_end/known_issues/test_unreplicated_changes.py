"""Changes of terminals that their own region cannot store."""

import shutil

from expected_failure import assert_promise, mark_known_issue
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
