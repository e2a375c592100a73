"""`up` fails once `logs/` or `segments/` of a stopped cluster is deleted to free space (OP1).

Only the first start and `restore` create these directories. A missing `data/` fails in the same way.

--control deletes nothing.
"""

import shutil

from cluster_harness import Cluster, run_reproduction, write_scenario


def reproduce_bug(directory, arguments):
    with Cluster(directory / "state") as cluster:
        cluster.start_cluster(write_scenario(directory))
        cluster.require_command("down")
        for name in () if arguments.control else ("logs", "segments"):
            shutil.rmtree(cluster.directory / name)
        return cluster.run_command("up").returncode != 0


run_reproduction(reproduce_bug, __doc__)
