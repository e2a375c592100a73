"""The example of the terminal library, built from the package, as an enrolled outside host."""

import json
import shutil
import subprocess
from itertools import islice

import jsonschema
import pytest
import skylease
import yaml
from host_backups import create_backups, restore_backups, start_in_order
from outside_program import MIN_RATE_BPS, enrol_ferry, find_free_address, start_program
from process_cluster import TIMEOUT_S, wait_until
from ring_cluster import read_samples, start_ring
from test_api import resolve_strictly
from test_installation import package, run_command  # noqa: F401
from test_takeover import machines  # noqa: F401

RESTORE_LIMIT_EPOCHS = 20


@pytest.fixture(scope="module")
def example(package, tmp_path_factory):  # noqa: F811
    directory = tmp_path_factory.mktemp("example")
    run_command("dpkg-deb", "--extract", package, directory)
    run_command("cmake", "-S", directory / "usr/share/skylease/examples/terminal",
                "-B", directory / "build", f"-DCMAKE_PREFIX_PATH={directory}/usr")
    run_command("cmake", "--build", directory / "build")
    return directory / "build/terminal_example"


def is_connected(client):
    return sum(read_samples(client, "skylease_terminal_host_outside_host_connected")) == 1


def test_example_keeps_its_minimum_through_a_kill_and_a_split(program, example, tmp_path):
    path = tmp_path / "enrolment.json"
    with start_ring(program, tmp_path) as (cluster, client):
        _, ferry = enrol_ferry(client, path, max_links=1)
        with start_program(example, path) as outside:
            kill_epoch = outside.wait_for_service()
            [name] = outside.read_epochs()[kill_epoch][1]
            client.inject_fault("kill", name, None)
            end_epoch = outside.wait_for_service(excluded_node=name)
            epochs = outside.read_epochs()
            lost_count = sum(epochs.get(epoch, (0,))[0] < MIN_RATE_BPS
                             for epoch in range(kill_epoch, end_epoch))
            assert lost_count < RESTORE_LIMIT_EPOCHS and is_connected(client)
            assert ferry.get_state().granted_rate_bps >= MIN_RATE_BPS
            wait_until(lambda: "access_node_failure" in ferry.get_usage().totals.outage_s_by_cause)
            # The program cannot tell that the last grants of a dead node carry nothing.
            lost_s = ferry.get_usage().totals.outage_s_by_cause["access_node_failure"]
            print(f"lost {lost_s} s")
            assert lost_s < RESTORE_LIMIT_EPOCHS / 10

            cluster.run_command("split", "--region", 0)
            ferry.set_position(0, 60)
            outside.wait_for_service(excluded_node=epochs[end_epoch][1][0])
        wait_until(lambda: not is_connected(client))
        cluster.check_safety()


def test_example_follows_a_takeover_and_loses_a_replaced_key(example, machines):  # noqa: F811
    edge = machines["edge"]
    client = edge.connect_client()
    path = edge.directory.with_name("enrolment.json")
    host, _ = enrol_ferry(client, path)
    enrolment = json.loads(path.read_text())
    [lost] = [machine for machine in machines.values()
              if (machine.directory / f"logs/terminal-host-{host}.log").exists()]
    client = next(machine for machine in machines.values() if machine != lost).connect_client()
    with start_program(example, path) as outside:
        served_epoch = outside.wait_for_service()
        lost.kill_launcher()
        shutil.rmtree(lost.directory)
        # The takeover can have ended the outage already.
        wait_until(lambda: any(epoch > served_epoch and rate == 0
                               for epoch, (rate, _) in outside.read_epochs().items()))
        outside.wait_for_service()

        client.enrol_outside_host(enrolment["address"], path.with_name("new.json"), host)
        wait_until(lambda: all(rate == 0 for rate, _ in list(outside.read_epochs().values())[-20:]))
    with start_program(example, path.with_name("new.json")) as outside:
        outside.wait_for_service()


def test_enrolment_reserves_an_unused_host(program, example, tmp_path):
    path = tmp_path / "enrolment.json"
    with start_ring(program, tmp_path) as (_, client):
        host, ferry = enrol_ferry(client, path)
        description = yaml.safe_load(client.transport.read_text("/openapi.yaml"))
        jsonschema.validate(json.loads(path.read_text()), resolve_strictly(
            description["components"]["schemas"]["Enrolment"], description))
        assert path.stat().st_mode & 0o777 == 0o600
        others = client.create_terminals([{"lat_deg": 0, "lon_deg": 12}] * 4)
        assert all(state.user < ferry.user - 1 for state in others)
        assert len(list(client.list_terminals())) == 5

        for address, renewed_host, message in [
            (find_free_address(), None, "409.*raise --customer-hosts"),
            (find_free_address(), host - 1, "404"),
            (find_free_address(), 0, "404"),
            ("127.0.0.1", host, "400.*a port"),
            ("127.0.0.1:65536", host, "400.*a port"),
        ]:
            with pytest.raises(skylease.ApiError, match=message):
                client.enrol_outside_host(address, path, renewed_host)
        with pytest.raises(skylease.BatchError, match="not enrolled"):
            client.create_terminals([{"outside_host": host - 1, "lat_deg": 0, "lon_deg": 12}])
        assert len(list(client.list_terminals())) == 5

        waypoints = [{"time_s": time_s, "lat_deg": 0, "lon_deg": 12} for time_s in (600, 900)]
        with pytest.raises(skylease.ApiError, match="409.*outside host"):
            ferry.follow_itinerary(waypoints)
        with pytest.raises(skylease.ApiError, match="409.*outside host"):
            client.create_booking(ferry.user, {"min_rate_bps": MIN_RATE_BPS},
                                  {"waypoints": waypoints})

    path.write_text(path.read_text().replace('"key": "', '"key": "0'))
    result = subprocess.run([example, path], capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == 2 and "64 hexadecimal digits" in result.stderr


def test_cluster_and_its_backup_lack_the_key_of_an_outside_host(program, tmp_path):
    path = tmp_path / "enrolment.json"
    with start_ring(program, tmp_path) as (cluster, client):
        enrol_ferry(client, path)
        cluster.run_command("backup", "--output", tmp_path / "backup")
    key = bytes.fromhex(json.loads(path.read_text())["key"])
    files = [file for file in tmp_path.rglob("*") if file.is_file()]
    assert {"raft.log", "terminals.log"} <= {file.name for file in files}
    assert not [file for file in files if key in file.read_bytes()]


def test_schedule_stream_has_every_epoch_and_the_units_of_a_link(program, tmp_path):
    with start_ring(program, tmp_path) as (_, client):
        ferry = client.create_terminal(0, 12)
        ferry.request_admission(MIN_RATE_BPS, max_links=1, timeout_s=TIMEOUT_S)
        [link] = ferry.wait_until(lambda state: state.granted_rate_bps, TIMEOUT_S).links
        # The ring is about 1,000 km high, and its footprints are under 2,500 km from the terminal.
        assert 3 < link.delay_ms < 9

        schedules = list(islice(client.stream_schedules(link.access_node, TIMEOUT_S), 30))
        first_epoch = schedules[0]["epoch"]
        assert [each["epoch"] for each in schedules] == list(range(first_epoch, first_epoch + 30))
        for schedule in schedules:
            units = [(beam, unit) for beam, first_unit, count in zip(
                schedule["beams"], schedule["first_units"], schedule["unit_counts"])
                for unit in range(first_unit, first_unit + count)]
            assert len(set(units)) == len(units)
        assert any(ferry.user in schedule["users"] for schedule in schedules)

        idle = list(islice(client.stream_schedules((link.access_node + 24) % 48, TIMEOUT_S), 5))
        assert [each["epoch"] - idle[0]["epoch"] for each in idle] == [0, 1, 2, 3, 4]
        assert not any(each["users"] for each in idle)

        stream = client.stream_schedules(link.access_node, TIMEOUT_S)
        next(stream)
        client.inject_fault("kill", link.name, 0.2)
        with pytest.raises(skylease.ApiError, match="did not answer|is lost"):
            list(stream)


def test_example_returns_to_the_state_of_a_backup(example, serving_hosts, tmp_path):
    edge = serving_hosts["edge"]
    path = tmp_path / "enrolment.json"
    _, ferry = enrol_ferry(edge.connect_client(), path)
    with start_program(example, path) as outside:
        outside.wait_for_service()
        create_backups(serving_hosts, serving_hosts)
        ferry.release_admission()
        wait_until(lambda: list(outside.read_epochs().values())[-1][0] == 0)
        restore_backups(serving_hosts)
        start_in_order(serving_hosts, [])
        outside.wait_for_service()
