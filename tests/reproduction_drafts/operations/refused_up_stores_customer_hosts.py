"""A refused `up --customer-hosts N` stores N, and the cluster cannot start again (OP2, RE2).

`add_customer_hosts` stores the count before any check, and a count can never be lowered. Here 600
hosts exceed the open-file limit of 1,024.

--control omits the refused command.
"""

import resource

from cluster_harness import Cluster, require_condition, run_reproduction, write_scenario


def reproduce_bug(directory, arguments):
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
    with Cluster(directory / "state") as cluster:
        cluster.start_cluster(write_scenario(directory))
        cluster.require_command("down")
        if not arguments.control:
            result = cluster.run_command("up", "--customer-hosts", 600)
            require_condition(result.returncode != 0, "expected a refusal")
        return all(cluster.run_command("up", *options).returncode != 0
                   for options in ([], ["--customer-hosts", 2]))


run_reproduction(reproduce_bug, __doc__)
