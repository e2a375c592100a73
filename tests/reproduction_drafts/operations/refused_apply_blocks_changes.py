"""A refused `apply` makes every later `apply`, move and split fail until `down` (OP2, AP1, GR1).

`bind_node_sockets` adds to `local_node_count` before it checks the open-file limit (here 1,024) or
binds, and a failure does not subtract. The limit is then exceeded even by a change that adds no node.

--control omits the oversized `apply`.
"""

import resource

from cluster_harness import Cluster, require_condition, run_reproduction, write_ring, write_scenario


def reproduce_bug(directory, arguments):
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
    with Cluster(directory / "state") as cluster:
        cluster.start_cluster(write_scenario(directory))
        if not arguments.control:
            launch = write_ring(directory / "launch.csv", 3, range(48, 648))
            result = cluster.run_command("apply", "--elements", launch, "--add-satellites")
            require_condition(result.returncode != 0, "expected a refusal")
        results = [cluster.run_command("apply", "--elements", write_ring(directory / "new.csv", 0.01)),
                   cluster.run_command("move", "controller:0.2", "--timeout-s", 10)]
        return any(result.returncode != 0 for result in results)


run_reproduction(reproduce_bug, __doc__)
