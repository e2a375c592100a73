"""One copy of a terminal log is both old and damaged."""

from process_cluster import wait_until
from ring_cluster import create_users, start_ring

CUSTOMER_HOST = "terminal-host-2"


def test_host_starts_from_the_intact_copy(program, tmp_path):
    with start_ring(program, tmp_path) as (cluster, client):
        client.create_terminal(0, 10)
        path = cluster.directory / "data" / CUSTOMER_HOST / "terminals.log"
        wait_until(path.exists)
        contents = bytearray(path.read_bytes())
        contents[40] ^= 1
        cluster.crash_launcher()
        create_users(cluster.connect_client(), 1, 10)
        cluster.run_command("down")
        path.write_bytes(contents)
        cluster.run_program("up", "--state", cluster.directory, "--timeout-s", 10,
                            expected_statuses=(0, 3))
        log_path = cluster.directory / "logs" / f"{CUSTOMER_HOST}.log"
        wait_until(lambda: "is damaged" in log_path.read_text() or cluster.get_status()["serving"])
        assert "is damaged" not in log_path.read_text()
