"""The metrics and the files in monitoring/, with promtool and a real Prometheus."""

import contextlib
import http.client
import json
import re
import shutil
import socket
import subprocess
from pathlib import Path
from urllib.parse import urlencode

import pytest
import yaml
from process_cluster import wait_until
from served_cluster import start_cluster

MONITORING = Path(__file__).resolve().parents[2] / "monitoring"


@pytest.fixture(scope="module")
def cluster(program, tmp_path_factory):
    with start_cluster(program, tmp_path_factory.mktemp("monitoring")) as started:
        wait_until(lambda: (status := started.client.get_status()).admitted_users == 290
                   and status.unknown_users == 0)
        yield started


@contextlib.contextmanager
def run_prometheus(directory, port, token_path):
    """Starts Prometheus with the shipped configuration, the cluster's port and short intervals."""
    text = (MONITORING / "prometheus.yml").read_text()
    configuration = directory / "prometheus.yml"
    configuration.write_text(text.replace("8470", str(port)).replace(": 5s", ": 2s"))
    shutil.copy(MONITORING / "alerts.yml", directory)
    shutil.copy(token_path, directory / "api.token")
    run_promtool("check", "config", configuration)
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"

    def query_values(expression):
        with contextlib.closing(http.client.HTTPConnection(address)) as connection:
            try:
                connection.request("GET", "/api/v1/query?" + urlencode({"query": expression}))
            except ConnectionRefusedError:
                return []
            response = connection.getresponse()
            results = json.load(response)["data"]["result"] if response.status == 200 else []
            return [float(result["value"][1]) for result in results]

    options = [f"--config.file={configuration}", f"--storage.tsdb.path={directory}/data"]
    with subprocess.Popen(["prometheus", f"--web.listen-address={address}", *options]) as process:
        try:
            yield query_values
        finally:
            process.kill()


@pytest.fixture
def query_prometheus(cluster, tmp_path):
    token_path = cluster.token_path.with_name("api.read-token")
    with run_prometheus(tmp_path, cluster.address[1], token_path) as query_values:
        yield query_values


def run_promtool(*arguments, text=None):
    result = subprocess.run(["promtool", *arguments], input=text, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def read_metrics(cluster):
    lines = cluster.send_request("GET", "/metrics")[1].splitlines()
    samples = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    return {series: float(value) for series, value in samples}


def test_every_alert_has_a_passing_rule_test():
    run_promtool("test", "rules", MONITORING / "alerts_test.yml")
    rules = yaml.safe_load((MONITORING / "alerts.yml").read_text())["groups"][0]["rules"]
    tested_names = re.findall(r"alertname: (\w+)", (MONITORING / "alerts_test.yml").read_text())
    assert {rule["alert"] for rule in rules} == set(tested_names)


def test_metrics_pass_promtool(cluster):
    run_promtool("check", "metrics", text=cluster.send_request("GET", "/metrics")[1])


def test_aggregated_counters_do_not_decrease_when_nodes_die(cluster):
    name = "skylease_access_node_transport_sent_total"
    initial_count = read_metrics(cluster)[name]
    cluster.client.inject_fault("kill", "satellite:*", None)
    wait_until(lambda: read_metrics(cluster)["skylease_access_node_serving"] <= 1)
    assert read_metrics(cluster)[name] >= initial_count > 0


def test_prometheus_scrapes_the_metrics_of_the_rules_and_raises_an_alert(cluster, query_prometheus):
    wait_until(lambda: query_prometheus("sum(skylease_terminal_host_admitted_users)") == [290])
    for name in re.findall(r"skylease_\w+", (MONITORING / "alerts.yml").read_text()):
        assert query_prometheus(f"last_over_time({name}[5m])"), name
    alert = 'ALERTS{alertname="SkyleaseRegionWithoutLeader", region="0"}'
    wait_until(lambda: not query_prometheus(alert))
    cluster.client.inject_fault("pause", "controller:*", None)
    wait_until(lambda: query_prometheus(alert))
