"""`restart 'controller:*'` times out while a move is scheduled, and omits the leader (OP12).

`restart_and_catch_up` waits for the scheduled replica to vote, although it is no member yet.

--control schedules no move.
"""

from cluster_harness import Cluster, run_reproduction, write_scenario

CHANGE = '[[changes]]\nat_s = 3000\naction = "move"\nreplica = "controller:0.1"\n'


def reproduce_bug(directory, arguments):
    with Cluster(directory / "state") as cluster:
        cluster.require_command("up", write_scenario(directory, suffix="" if arguments.control else CHANGE))
        return cluster.run_command("restart", "controller:*", "--timeout-s", 10).returncode != 0


run_reproduction(reproduce_bug, __doc__)
