"""RE7, API2: damage to the last record of the only terminal log is treated as a torn write.

After `down`, each host's backup copy is removed, and one bit of the last record of `terminals.log`
is inverted. The newest data is then only in a damaged copy, so the host must refuse to start.
It starts, and loses the confirmed terminals of that record.
Cause: `read_copy` in terminal_log.cpp accepts a complete last record with a wrong checksum.

--control only removes the backup copy.
"""

from cluster import Cluster, make_scenario, require_condition, run_test, wait_until

POSITION = {"lat_deg": 0, "lon_deg": 10}


def test_last_record(arguments):
    with Cluster(make_scenario()) as cluster:
        cluster.start_cluster()
        users = {state["user"] for _ in range(4)
                 for state in cluster.send_batch("create", [POSITION] * 10)}
        users |= {cluster.send_batch("create", [POSITION])[0]["user"] for _ in range(4)}
        cluster.require_command("down")
        for name in "terminal-host-1", "terminal-host-2":
            (cluster.state / "cluster" / name / "terminals.log.backup").unlink()
            path = cluster.state / "data" / name / "terminals.log"
            data = bytearray(path.read_bytes())
            data[-3] ^= 0 if arguments.control else 1
            path.write_bytes(data)
        result = cluster.run_command("up", "--timeout-s", 30)
        if result.returncode != 0:
            require_condition(not arguments.control, result.stderr)
            print(f"`up` exited with {result.returncode}: {result.stderr}")
            return False
        lost_users = users - set(wait_until(cluster.list_terminals, 10))
        new_user = wait_until(
            lambda: cluster.call_api("POST", "/v1/terminals", POSITION)[1].get("user"), 10)
        print(f"lost users: {sorted(lost_users)}; next identifier: {new_user}")
        return bool(lost_users)


run_test(test_last_record, __doc__)
