"""A cluster in which only a silent fallback region has the deletion of a terminal."""

import contextlib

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


@contextlib.contextmanager
def start_with_silent_deletion(program, output_directory):
    """Yields the cluster, the user, and the replica directories moved to `output_directory`."""
    with start_regions(program, output_directory, (10, 70)) as (cluster, client):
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
            directory.rename(output_directory / directory.name)
        cluster.run_program("up", "--state", cluster.directory, "--timeout-s", 5,
                            expected_statuses=(3,))
        wait_until((cluster.directory / "api.json").exists)
        yield cluster, user, directories
