"""What the API acknowledged survives crashes. tests/api has the same model in the simulator."""

import concurrent.futures
import contextlib
import dataclasses
import http.client
import json
import os
import random
import shutil
import threading
import time

import pytest

import skylease
from lasting_cluster import USER_COUNT, Cluster, write_scenario
from process_cluster import TIMEOUT_S, wait_until
from stored_states import read_state_version, set_start_time, unpack_archive

HOST = "terminal-host-2"
MIN_RATE_BPS = 64_000
# One position in each of the two regions.
POSITIONS = [(0, 10), (0, 16)]
GENERATED_USER_COUNT = 2 * USER_COUNT
POPULATIONS = f"""
[[populations]]
name = "external"
external = true
count = 60
area = {{ lat_deg = 0, lon_deg = 13, radius_km = 500 }}

[[populations]]
name = "east"
count = {USER_COUNT}
arrival_s = [0, 0.5]
area = {{ lat_deg = 0, lon_deg = 16, radius_km = 30 }}

[scheduler]
region_user_count = 150
"""


@pytest.fixture
def new_cluster(program, tmp_path):
    scenario = write_scenario(tmp_path, suffix=POPULATIONS)
    with Cluster(program, tmp_path / "state", scenario) as cluster:
        yield cluster


@pytest.fixture
def cluster(new_cluster):
    new_cluster.start_cluster()
    wait_for_ledgers(new_cluster, 0)
    return new_cluster


def connect_client(cluster):
    return skylease.Client.from_directory(cluster.directory)


def send_admission_request(client, terminal):
    """Does not wait for the answer, unlike `Terminal.request_admission`."""
    client.transport.send_request("PUT", f"/v1/terminals/{terminal.user}/admission",
                                  {"min_rate_bps": MIN_RATE_BPS})


def get_region_user_counts(cluster):
    return [region["user_count"] or 0 for region in cluster.get_status()["regions"]]


def wait_for_ledgers(cluster, external_count):
    wait_until(lambda: sum(get_region_user_counts(cluster))
               == cluster.count_acknowledged_users()
               == GENERATED_USER_COUNT + external_count)


def crash_host(cluster):
    cluster.crash_node(HOST)


def test_acknowledged_changes_survive_a_crash_and_an_old_data_directory(cluster, tmp_path):
    client = connect_client(cluster)
    released = client.create_terminal(*POSITIONS[0])
    released.request_admission(MIN_RATE_BPS, timeout_s=TIMEOUT_S)
    cluster.run_command("down")
    data_directory = cluster.directory / "data" / HOST
    shutil.copytree(data_directory, tmp_path / "old")
    cluster.start_cluster()
    client = connect_client(cluster)
    admitted = client.create_terminal(*POSITIONS[0])
    admitted.request_admission(MIN_RATE_BPS, timeout_s=TIMEOUT_S)
    admitted.wait_until(lambda state: state.admission == "admitted", TIMEOUT_S)
    client.get_terminal(released.user).release_admission()

    def check_terminals(next_user):
        client = connect_client(cluster)
        assert client.get_terminal(admitted.user).get_state().admission in ("admitted", "suspended")
        assert client.get_terminal(released.user).get_state().admission == "released"
        assert client.create_terminal(*POSITIONS[0]).user == next_user
        wait_for_ledgers(cluster, 1)

    crash_host(cluster)
    check_terminals(admitted.user + 1)
    cluster.run_command("down")
    shutil.rmtree(data_directory)
    shutil.copytree(tmp_path / "old", data_directory)
    cluster.start_cluster()
    check_terminals(admitted.user + 2)


def test_changed_terms_survive_a_crash_and_an_old_data_directory(cluster, tmp_path):
    terminal = connect_client(cluster).create_terminal(*POSITIONS[0])
    terminal.request_admission(MIN_RATE_BPS, timeout_s=TIMEOUT_S)
    terminal.wait_until(lambda state: state.admission == "admitted", TIMEOUT_S)
    cluster.run_command("down")
    data_directory = cluster.directory / "data" / HOST
    shutil.copytree(data_directory, tmp_path / "old")
    cluster.start_cluster()
    terms = {"min_rate_bps": 2 * MIN_RATE_BPS, "priority": 3, "weight": 7, "max_rate_bps": 900_000}
    terminal = connect_client(cluster).get_terminal(terminal.user)
    terminal.request_admission(**terms, timeout_s=TIMEOUT_S)

    def wait_for_terms():
        connect_client(cluster).get_terminal(terminal.user).wait_until(
            lambda state: terms.items() <= vars(state).items()
            and state.granted_rate_bps >= terms["min_rate_bps"], TIMEOUT_S)

    crash_host(cluster)
    wait_for_terms()
    cluster.run_command("down")
    for name in ("data", "cluster"):
        shutil.rmtree(cluster.directory / name / HOST)
    shutil.copytree(tmp_path / "old", data_directory)
    cluster.start_cluster()
    wait_for_terms()


def test_host_without_any_state_recovers_its_terminals_from_the_ledgers(cluster):
    client = connect_client(cluster)
    terminals = [client.create_terminal(*POSITIONS[index % 2]) for index in range(40)]
    for terminal in terminals:
        send_admission_request(client, terminal)
    wait_for_ledgers(cluster, 40)
    terminals[-1].release_admission()
    wait_for_ledgers(cluster, 39)
    cluster.run_command("down")
    for name in ("data", "cluster"):
        shutil.rmtree(cluster.directory / name / HOST)
    cluster.start_cluster()
    client = connect_client(cluster)
    assert client.create_terminal(*POSITIONS[0]).user == terminals[-1].user + 1
    state = client.get_terminal(terminals[-1].user).get_state()
    assert (state.admission, state.min_rate_bps) == ("released", MIN_RATE_BPS)
    assert (state.lat_deg, state.lon_deg) == pytest.approx(POSITIONS[1], abs=0.001)
    wait_for_ledgers(cluster, 39)
    for terminal in terminals:
        client.get_terminal(terminal.user).release_admission()
    wait_for_ledgers(cluster, 0)
    cluster.check_safety()


def test_release_reaches_the_first_region_before_a_request_in_another(cluster):
    client = connect_client(cluster)
    terminals = [client.create_terminal(*POSITIONS[0]) for _ in range(20)]
    for terminal in terminals:
        send_admission_request(client, terminal)
    wait_for_ledgers(cluster, len(terminals))
    old_counts = get_region_user_counts(cluster)
    for terminal in terminals:
        terminal.release_admission()
        terminal.set_position(*POSITIONS[1])
        send_admission_request(client, terminal)
    wait_until(lambda: sorted(new - old for new, old in zip(get_region_user_counts(cluster),
                                                            old_counts)) == [-20, 20])


@dataclasses.dataclass(frozen=True)
class ModelState:
    lon_deg: float
    is_active: bool = False


class RandomCaller:
    """Changes its own terminals, and keeps the states that each of them can be in."""

    def __init__(self, cluster, seed):
        self.cluster = cluster
        self.random = random.Random(seed)
        self.users = []
        self.possible_states = {}
        self.answer_count = 0

    def send_calls(self, stop):
        while not stop.wait(self.random.uniform(0, 0.05)):
            # ValueError: api.json can be incomplete while the launcher starts.
            with contextlib.suppress(OSError, http.client.HTTPException, ValueError):
                try:
                    self.send_call(connect_client(self.cluster))
                    self.answer_count += 1
                except skylease.ApiError as error:
                    assert error.status in (401, 503)

    def send_call(self, client):
        lat_deg, lon_deg = self.random.choice(POSITIONS)
        if len(self.users) < min(1 + self.answer_count // 15, 8):
            self.users.append(client.create_terminal(lat_deg, lon_deg).user)
            self.possible_states[self.users[-1]] = {ModelState(lon_deg)}
            return
        user = self.random.choice(self.users)
        method, suffix, body, changes = self.random.choice([
            ("PUT", "/position", {"lat_deg": lat_deg, "lon_deg": lon_deg}, {"lon_deg": lon_deg}),
            ("PUT", "/admission", {"min_rate_bps": MIN_RATE_BPS}, {"is_active": True}),
            ("DELETE", "/admission", None, {"is_active": False}),
            ("GET", "", None, {}),
        ])
        results = {dataclasses.replace(state, **changes) for state in self.possible_states[user]}
        self.possible_states[user] |= results  # A call without an answer may have taken effect.
        answer = client.transport.send_request(method, f"/v1/terminals/{user}{suffix}", body)
        self.check_answer(answer, results)

    def check_answer(self, answer, expected_states):
        state = ModelState(answer["lon_deg"], answer["admission"] not in ("inactive", "released"))
        assert state in expected_states, answer
        self.possible_states[answer["user"]] = {state}
        return state

    def count_active_terminals(self):
        transport = connect_client(self.cluster).transport
        return sum(self.check_answer(transport.send_request("GET", f"/v1/terminals/{user}"),
                                     self.possible_states[user]).is_active for user in self.users)


def test_concurrent_calls_during_crashes_match_a_sequential_model(cluster):
    callers = [RandomCaller(cluster, seed) for seed in range(4)]
    stop = threading.Event()

    def wait_for_answers():
        count = sum(caller.answer_count for caller in callers) + 150
        wait_until(lambda: any(future.done() for future in futures)
                   or sum(caller.answer_count for caller in callers) >= count)

    def crash_leader(cluster):
        cluster.run_command("fault", "kill", "leader:town", "duration_s=1")

    with concurrent.futures.ThreadPoolExecutor(len(callers)) as executor:
        futures = [executor.submit(caller.send_calls, stop) for caller in callers]
        try:
            for inject_fault in (crash_leader, crash_host, Cluster.crash_launcher):
                wait_for_answers()
                inject_fault(cluster)
            wait_for_answers()
        finally:
            stop.set()
    for future in futures:
        future.result()
    users = [user for caller in callers for user in caller.users]
    assert len(set(users)) == len(users)
    wait_for_ledgers(cluster, sum(caller.count_active_terminals() for caller in callers))
    cluster.check_safety()


def unpack_state(name, cluster):
    unpack_archive(name, cluster.directory)
    set_start_time(cluster.directory, time.time() - 60)


def read_stored_routes(cluster):
    populations = json.loads((cluster.directory / "scenario.bin").read_bytes())["populations"]
    routes = [route for population in populations for route in population["routes"]]
    assert routes
    return routes


def test_state_directory_of_version_1_opens_if_its_site_file_now_loads_differently(
        program, tmp_path):
    """Commit a14b530 stored a route through a position error, which is now skipped."""
    inputs = tmp_path / "state/inputs"
    with Cluster(program, tmp_path / "state", inputs / "ring.toml") as cluster:
        unpack_state("state_version_1_route.tar.xz", cluster)
        stored_routes = read_stored_routes(cluster)
        for expects_warning in (True, False):
            result = cluster.run_program("up", *cluster.up_arguments, "--state", cluster.directory)
            assert ("populations/1/routes" in result.stderr) == expects_warning
            cluster.wait_until_healthy(USER_COUNT + 10)
            cluster.run_command("down")
        assert read_stored_routes(cluster) == stored_routes
        assert cluster.check_safety()[0]["populations"]["ships"]["admitted"] == 10
        with (inputs / "track.csv").open("a") as file:
            file.write("900000001,240,0.04,10.04\n")
        assert "input files differ" in cluster.read_error("up", *cluster.up_arguments)


def test_state_directory_of_version_1_opens(new_cluster):
    """Commit a14b530 wrote the archive, with three terminals, two admissions and a release."""
    cluster = new_cluster
    unpack_state("state_version_1.tar.xz", cluster)
    for next_user in (USER_COUNT + 3, USER_COUNT + 4):
        cluster.start_cluster()
        wait_for_ledgers(cluster, 1)
        client = connect_client(cluster)
        states = [client.get_terminal(USER_COUNT + index).get_state() for index in range(3)]
        assert [(state.lon_deg, state.min_rate_bps, state.demand_bps) for state in states] == [
            (16, MIN_RATE_BPS, 900_000), (10, MIN_RATE_BPS, 0), (10, 0, 0)]
        assert [state.admission for state in states[1:]] == ["released", "inactive"]
        assert client.create_terminal(*POSITIONS[0]).user == next_user
        customer = client.create_terminal(0, -170, "customers")
        assert customer.get_state().population == "customers"
        cluster.run_command("down")
        assert os.listdir(cluster.directory / "data" / HOST) == ["terminals.log"]
    assert read_state_version(cluster.directory) == 7  # Older programs refuse it.
    assert cluster.check_safety()[0]["populations"]["external"]["admitted"] == 2
