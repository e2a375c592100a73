"""Each window of a state directory has the terminal hosts of its own scenario."""

import csv

from lasting_cluster import USER_COUNT, Cluster, write_scenario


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
