"""`replace` erases a replica whose data directory is a mount point, and leaves it down (OP12).

`recreate_directory` removes the directory itself, which fails with EBUSY after the log is deleted.

--control mounts nothing.
"""

import contextlib
import shutil
import time

from cluster_harness import Cluster, mount_file_system, run_reproduction, write_scenario


def reproduce_bug(directory, arguments):
    with contextlib.ExitStack() as mounts, Cluster(directory / "state") as cluster:
        cluster.start_cluster(write_scenario(directory))
        cluster.require_command("down")
        if not arguments.control:
            data_path = cluster.directory / "data/controller-2"
            shutil.move(data_path, directory / "copy")
            mounts.enter_context(mount_file_system(data_path, "-t", "tmpfs", "-o", "size=20m", "tmpfs"))
            shutil.copytree(directory / "copy", data_path, dirs_exist_ok=True)
        cluster.start_cluster()
        cluster.run_command("replace", "controller:0.2", "--timeout-s", 10)
        time.sleep(3)
        return bool(cluster.get_status()["nodes_down"])


run_reproduction(reproduce_bug, __doc__)
