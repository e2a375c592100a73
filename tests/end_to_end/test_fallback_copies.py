"""Changes of terminals that only a fallback region has stored."""

import contextlib
import shutil

import skylease
from process_cluster import wait_until
from region_cluster import start_regions

NAME = "marker-of-the-copy"


def try_call(call):
    """Returns whether `call` raised no ApiError."""
    with contextlib.suppress(skylease.ApiError):
        call()
        return True
    return False


def test_deletion_survives_in_a_silent_fallback_region(program, tmp_path):
    with start_regions(program, tmp_path, (10, 70)) as (cluster, client):
        user = client.create_terminal(0, 10, name=NAME).user  # Region 0 has its copy.
        logs = {path: path.read_bytes() for path in cluster.directory.glob("*/*/terminals.log*")}
        directories = sorted(cluster.directory.glob("data/controller-*"))[3:]

        def count_copies():
            return min((directory / "raft.log").read_bytes().count(NAME.encode())
                       for directory in directories)

        cluster.run_command("fault", "kill", "controller:0.*")
        initial_count = count_copies()
        client.delete_terminal(user)
        wait_until(lambda: count_copies() > initial_count)
        cluster.run_command("down")
        for path, contents in logs.items():
            path.write_bytes(contents)
        # Without a majority of its logs, region 1 has no leader after the start.
        for directory in directories:
            directory.rename(tmp_path / directory.name)
        cluster.run_program("up", "--state", cluster.directory, "--timeout-s", 5,
                            expected_statuses=(3,))
        wait_until((cluster.directory / "api.json").exists)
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
