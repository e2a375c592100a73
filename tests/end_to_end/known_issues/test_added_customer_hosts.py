"""Only the count and the first machines determine the instances and ports of customer hosts."""

import concurrent.futures
import time

from expected_failure import assert_promise, mark_known_issue
from lasting_cluster import SUBNET, make_joining_host, open_machines, write_scenario


def restart_hosts(hosts, *arguments):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        list(executor.map(lambda host: host.run_program(
            "down", "--state", host.directory, expected_statuses=(0, 2)), hosts))
        list(executor.map(lambda host: host.start_cluster(*arguments), hosts))


@mark_known_issue("a higher --customer-hosts shifts the ports of standbys", strict=True)
def test_enrolment_stays_valid_with_more_customer_hosts(program, tmp_path):
    entries = ", ".join(f'{{ name = "{name}", address = "{SUBNET}.{index}" }}'
                        for index, name in enumerate("abc", start=11))
    scenario = write_scenario(tmp_path, f"hosts = [{entries}]")
    body = {"address": f"{SUBNET}.50:9000"}
    with open_machines(program, tmp_path, scenario, "abc", time.time() + 8) as hosts:
        restart_hosts(hosts.values())
        enrolment = hosts["a"].connect_client().transport.send_request(
            "POST", "/v1/outside-hosts", body)
        restart_hosts(hosts.values(), "--customer-hosts", 6)
        renewed = hosts["a"].connect_client().transport.send_request(
            "PUT", f"/v1/outside-hosts/{enrolment['host']}", body)
    assert_promise(renewed["relays"] == enrolment["relays"], renewed["relays"])


@mark_known_issue("machines that have joined add no standbys", strict=True)
def test_customer_host_of_a_joined_machine_has_a_standby(serving_hosts):
    with make_joining_host(serving_hosts["a"]) as joined:
        joined.start_cluster("--roles", "terminal-host")
        restart_hosts([*serving_hosts.values(), joined], "--customer-hosts", 4)
        assert_promise(joined.get_status()["customer_hosts"], "no customer host has a standby")
