"""An `up --join` that is refused with status 2 has already moved a replica to its machine (OP2, GR1).

`run_launcher` commits `add_host` before it checks the other options; here --token-file is missing.
The machine never starts, and splits are refused until it is started or retired.

--control omits the refused command.
"""

from machine_cluster import Cluster, print_event, require_value, run_script


def shows_bug(is_control):
    with Cluster() as cluster:
        cluster.start_cluster()
        edge = cluster["edge"]
        edge.require_command("split", "--region", 0)
        if not is_control:
            join = cluster.add_joining_machine("d", "b").run_up("--token-file", cluster.root / "missing")
            print_event("up --join ->", join.returncode, join.stderr.splitlines()[-1])
            require_value(join.returncode == 2, "expected a refusal")
        return edge.report_command("split", "--region", 1, "--timeout-s", 20).returncode != 0


if __name__ == "__main__":
    run_script(shows_bug, __doc__)
