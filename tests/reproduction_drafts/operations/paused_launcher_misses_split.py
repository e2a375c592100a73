"""A split takes effect although a machine with running nodes does not know it (GR1, FL15).

Only the launcher of the access nodes and terminal hosts is paused, for 25 s. `find_silent_host` checks
only controller machines, and `may_activate` takes a launcher that is silent for 3 s for a stopped
machine. Half of the users are transferred to a region that their nodes cannot reach.

Bundles are off, because the launcher forwards them and its pause would cut the machine off.

--control pauses the launcher after the split.
"""

import os
import signal
import time

from machine_cluster import Cluster, print_event, require_value, run_script


def shows_bug(is_control):
    with Cluster(up_arguments=["--bundle-bytes", 0]) as cluster:
        cluster.start_cluster()
        edge, core = cluster["edge"], cluster["a"]
        launcher_pid = edge.get_status()["launcher_pid"]
        if is_control:
            core.require_command("split", "--region", 0)
        os.kill(launcher_pid, signal.SIGSTOP)
        resume_time = time.time() + 25
        if not is_control:
            core.report_command("split", "--region", 0, "--timeout-s", 20)
        time.sleep(max(0, resume_time - time.time()))
        os.kill(launcher_pid, signal.SIGCONT)
        edge.require_health()
        time.sleep(3)
        check = cluster.run_check()
        print_event("check ->", check.returncode, check.stdout)
        require_value(check.returncode != 2, check.stderr)
        return check.returncode == 1


if __name__ == "__main__":
    run_script(shows_bug, __doc__)
