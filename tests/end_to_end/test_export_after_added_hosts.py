"""Each window of a state directory has the terminal hosts of its own scenario."""

import concurrent.futures
import csv
import time

from lasting_cluster import SUBNET, USER_COUNT, Cluster, open_machines, write_scenario


def test_export_reads_a_window_with_fewer_customer_hosts(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        for arguments in (), ("--customer-hosts", 3):
            cluster.start_cluster(*arguments)
            cluster.wait_until_healthy()
            cluster.wait_until_time(cluster.get_status()["time_s"] + 1)
            cluster.run_command("down")

        def export_rows(table):
            lines = cluster.run_program("export", cluster.directory, table).stdout.splitlines()
            return list(csv.DictReader(lines))

        assert len(export_rows("users")) == USER_COUNT
        assert len({row["user"] for row in export_rows("admissions")}) == USER_COUNT
        first_segment = min(cluster.directory.glob("segments/*"))
        max(first_segment.glob("history/terminal-host-*.records")).unlink()
        result = cluster.run_program("export", cluster.directory, "grants", expected_statuses=(2,))
        assert "terminal host 3 is missing" in result.stderr


def test_check_reads_an_outage_before_more_customer_hosts(program, tmp_path):
    entries = ", ".join(f'{{ name = "{name}", address = "{SUBNET}.{index}" }}'
                        for index, name in enumerate("abc", start=11))
    scenario = write_scenario(tmp_path, f"hosts = [{entries}]")
    with open_machines(program, tmp_path, scenario, "abc", time.time() + 8) as hosts:
        def run_for(duration_s):
            hosts["a"].wait_until_time(hosts["a"].get_status()["time_s"] + duration_s)

        for arguments in (), ("--customer-hosts", 6):
            with concurrent.futures.ThreadPoolExecutor() as executor:
                list(executor.map(lambda host: host.start_cluster(*arguments), hosts.values()))
            run_for(2)
            if not arguments:
                hosts["b"].run_command("down")
                run_for(5)
            for host in hosts.values():
                host.run_command("down")
        directories = [host.directory for host in hosts.values()]
        hosts["a"].check_safety(*directories[1:])
        hosts["a"].run_program("export", *directories, "outages", expected_statuses=(0, 3))
