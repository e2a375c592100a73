"""Files that change under a running cluster, and requests that must destroy nothing."""

import subprocess

import pytest
import skylease

from lasting_cluster import USER_COUNT, Cluster, write_scenario
from process_cluster import TIMEOUT_S, find_node_processes, wait_until


@pytest.fixture
def cluster(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster("--customer-hosts", 1)
        cluster.wait_until_healthy()
        yield cluster


def test_running_nodes_rewrite_removed_logs(cluster):
    client = cluster.connect_client()
    names = [f"ship-{index}" for index in range(4)]
    for name in names:
        if name == names[-1]:
            for path in [*cluster.directory.glob("data/*/terminals.log"),
                         cluster.directory / "data/controller-1/raft.log"]:
                path.unlink()
        client.create_terminal(0, 10, name=name).request_admission(128_000, timeout_s=TIMEOUT_S)
    wait_until((cluster.directory / "data/controller-1/raft.log").exists)
    cluster.run_command("down")
    cluster.start_cluster()
    cluster.wait_until_healthy(USER_COUNT + len(names))
    assert [state.name for state in cluster.connect_client().list_terminals()] == names


def test_query_that_is_not_utf8_is_rejected_and_stops_no_host(cluster):
    processes = find_node_processes(cluster.directory)
    for path in ("/v1/terminals?name=%C6r%F8", "/v1/terminals?fleet=%FF", "/v1/events?fleet=%FF"):
        with pytest.raises(skylease.ApiError, match="UTF-8") as error:
            cluster.connect_client().transport.send_request("GET", path)
        assert error.value.status == 400
    assert find_node_processes(cluster.directory) == processes


def test_simulate_refuses_a_backup_and_a_segment(cluster, tmp_path):
    cluster.run_command("backup", "--output", tmp_path / "backup")
    cluster.run_command("down")
    for directory in (tmp_path / "backup", (cluster.directory / "history").resolve().parent):
        paths = sorted(directory.rglob("*"))
        cluster.run_program("simulate", tmp_path / "ring.toml", "--output", directory,
                            expected_statuses=(2,))
        assert sorted(directory.rglob("*")) == paths
    Cluster(cluster.program, tmp_path / "restored").run_command("restore", tmp_path / "backup")


def test_simulate_replaces_a_run_only_after_its_end(program, run_skylease, tmp_path):
    scenario = write_scenario(tmp_path)
    long_scenario = tmp_path / "long.toml"
    long_scenario.write_text(scenario.read_text().replace("duration_s = 1", "duration_s = 300"))
    output = tmp_path / "output"
    with subprocess.Popen([program, "run", long_scenario, "--output", output]) as process:
        try:
            wait_until(lambda: list(output.glob("history/terminal-host-*")))
            result = run_skylease("simulate", scenario, "--output", output, expected_status=2)
            assert "is in use by a running command" in result.stderr
        finally:
            process.terminate()
    wait_until(lambda: not find_node_processes(output))
    run_skylease("simulate", scenario, "--output", output)
