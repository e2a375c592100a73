"""The dashboard in headless Chromium, as a support engineer and a fleet's owner use it."""

import json
import re
import shutil
import subprocess

import pytest
from process_cluster import TIMEOUT_S, wait_until, write_scenario
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from served_cluster import ServedCluster
from test_dashboard import browser, wait_for_text  # noqa: F401
from test_dashboard_changes import dashboard, open_dashboard  # noqa: F401
from test_takeover import create_customers, machines  # noqa: F401

# The colour `--warning`, which on the map only isolated nodes have.
COUNT_WARNING_PIXELS = """
const canvas = document.getElementById("map");
const {data} = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
return data.filter((red, index) => index % 4 === 0 && red === 0xf2 && data[index + 1] === 0xb8 &&
  data[index + 2] === 0x4b).length;
"""
UNCOVERED_POPULATION = """
[[populations]]
name = "pole"
count = 20
arrival_s = [0, 0.5]
area = { lat_deg = 89, lon_deg = 0, radius_km = 10 }
"""


def search_customers(page, text):
    page.find_element(By.ID, "customer-search").send_keys(Keys.CONTROL, "a", Keys.NULL, text)


def select_first_customer(page):
    page.find_element(By.ID, "customer-search").send_keys(Keys.TAB)
    page.switch_to.active_element.send_keys(Keys.ENTER)


def read_focus(page):
    return page.execute_script("return document.activeElement.id || "
                               "document.activeElement.textContent.slice(0, 40)")


def test_search_leads_to_the_position_rate_and_outages_of_a_customer(dashboard):  # noqa: F811
    page, cluster, client = dashboard
    client.create_terminal(0, 11, name="Borealis", fleet="Tankers")
    ferry = client.create_terminal(0.5, 12, name="<b>MS Aurora</b>", fleet="Ferries")
    ferry.request_admission(256_000, max_links=1, timeout_s=TIMEOUT_S)
    [link] = ferry.wait_until(lambda state: state.granted_rate_bps, TIMEOUT_S).links
    wait_until(lambda: ferry.get_usage().totals.served_s > 0)
    search_customers(page, "tank")
    wait_for_text(page, "customers", r"^Borealis Tankers inactive 0\.0°N 11\.0°E 0 kbit/s$")
    search_customers(page, "auro")
    wait_for_text(page, "customers", "^<b>MS Aurora</b> Ferries admitted [^\n]*$")
    select_first_customer(page)
    wait_for_text(page, "customer-state", r"0\.500°N 12\.000°E · rate [2-9]\d\d.* · min 256 kbit/s")
    wait_for_text(page, "user-summary", "^<b>MS Aurora</b>")

    assert page.execute_script(COUNT_WARNING_PIXELS) == 0
    page.find_element(By.ID, "show-world").send_keys(Keys.ENTER)
    client.inject_fault("cut", link.name, None)
    wait_for_text(page, "health", "access nodes isolated 1")
    wait_until(lambda: page.execute_script(COUNT_WARNING_PIXELS) > 10)
    wait_for_text(page, "outages", r"2025-01-01 00:0\d:\d\d\.\d [\d.]+ s .* \(gateway_loss\)")
    wait_for_text(page, "customer-usage", r"^Availability \d\d\.\d+% · [\d.]+ s of outages")
    idle_name = client.transport.send_request("GET", "/v1/network")["access_nodes"][40]
    client.inject_fault("cut", idle_name, None)
    wait_for_text(page, "health", "access nodes isolated 2")
    cluster.run_command("fault", "heal", link.name, idle_name)
    wait_for_text(page, "health", "^Healthy$")


def test_updates_and_reloads_keep_the_keyboard_focus(dashboard):  # noqa: F811
    page, cluster, client = dashboard
    uncovered = {"lat_deg": 60.5, "lon_deg": 100.5, "admission": {}}
    client.create_terminals([uncovered])
    wait_for_text(page, "tiles", "^60.* 1 request not answered$")
    page.execute_script("document.querySelector('#tiles button').focus()")
    position = read_focus(page)
    client.create_terminals([{**uncovered, "lat_deg": 70.5}] * 2)
    wait_for_text(page, "tiles", "^70.* 2 request not answered\n60")
    assert read_focus(page) == position and position.startswith("60.")

    search_customers(page, "typed")
    page.execute_script("window.isBeforeReload = true")
    cluster.run_command("split", "--region", 0)
    wait_for_text(page, "summary", r"Regions with a leader\s+\d of 2")
    assert page.execute_script("return window.isBeforeReload") is None
    assert read_focus(page) == "customer-search"
    assert page.switch_to.active_element.get_attribute("value") == "typed"


def test_fleet_token_shows_only_its_customers(dashboard):  # noqa: F811
    page, cluster, client = dashboard
    client.create_terminal(0, 11, name="Own ferry", fleet="Ferries")
    client.create_terminal(0, 12, name="Other ferry", fleet="Rivals")
    url = json.loads((cluster.directory / "api.json").read_text())["url"]
    page.get("about:blank")
    page.get_log("browser")
    page.get(f"{url}/#token={client.create_fleet_token('Ferries')}")
    wait_for_text(page, "connection", "^Live$")
    search_customers(page, "ferry")
    wait_for_text(page, "customers", "^Own ferry Ferries [^\n]*$")
    select_first_customer(page)
    wait_for_text(page, "customer-usage", "^Availability n/a")
    text = page.find_element(By.TAG_NAME, "body").text
    assert not re.search("Other|Rivals|satellite|Faults", text)
    assert not [entry for entry in page.get_log("browser") if "403" in entry["message"]]


def test_search_finds_an_exact_name_and_ignores_case(dashboard):  # noqa: F811
    page, _, client = dashboard
    client.create_terminals(
        [{"lat_deg": 0, "lon_deg": 11, "name": f"Nord {index}"} for index in range(150)])
    for name in "Nord", "Ølfisk":
        client.create_terminal(0, 11, name=name)
    search_customers(page, "Nord")
    wait_for_text(page, "customers", "^Nord inactive")
    search_customers(page, "øl")
    wait_for_text(page, "customers", "^Ølfisk inactive")


def test_customers_are_listed_without_the_registry(dashboard):  # noqa: F811
    page, _, client = dashboard
    client.create_terminal(0, 11, name="Borealis")
    client.inject_fault("kill", "registry:*", None)
    wait_for_text(page, "health", "the registry has no leader")
    search_customers(page, "bore")
    wait_for_text(page, "customers-summary", "^1 customer, possibly outdated$")


def test_read_only_token_gets_no_fault_controls(dashboard):  # noqa: F811
    page, cluster, _ = dashboard
    assert page.find_element(By.ID, "fault-form").is_displayed()
    url = json.loads((cluster.directory / "api.json").read_text())["url"]
    page.get("about:blank")
    page.get(f"{url}/#token={(cluster.directory / 'api.read-token').read_text().strip()}")
    wait_for_text(page, "connection", "^Live$")
    assert page.find_element(By.ID, "faults-title").is_displayed()
    for element_id in "fault-form", "fault-buttons", "fault-duration":
        assert not page.find_element(By.ID, element_id).is_displayed()


def test_customer_of_a_lost_machine_is_found_with_its_outage(browser, machines):  # noqa: F811
    edge, victim = machines["edge"], machines["victim"]
    terminal = edge.connect_client().get_terminal(create_customers(edge)[0])
    terminal.set_name("Stranded ferry")
    wait_until(lambda: terminal.get_usage().totals.served_s > 0)
    open_dashboard(browser, edge)
    victim.kill_launcher()
    shutil.rmtree(victim.directory)
    search_customers(browser, "strand")
    wait_for_text(browser, "customers", "^Stranded ferry admitted")
    select_first_customer(browser)
    wait_for_text(browser, "outages", r"the platform was down \(platform_down\)")
    wait_for_text(browser, "customer-state", r"rate [1-9].* · min 128 kbit/s")
    wait_for_text(browser, "health", r"hosts down \(victim\)")
    wait_for_text(browser, "availability-summary", r"^Worst second ≥ \d\d?\.")
    browser.get("about:blank")


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_finished_run_shows_its_verdict(browser, program, tmp_path, is_interrupted):  # noqa: F811
    output = tmp_path / "out"
    scenario = write_scenario(tmp_path, duration_s=300 if is_interrupted else 12)
    scenario.write_text(scenario.read_text() + UNCOVERED_POPULATION)
    with subprocess.Popen([program, "run", scenario, "--output", output]) as process:
        try:
            wait_until((output / "api.json").exists)
            cluster = ServedCluster(process, output)
            open_dashboard(browser, cluster)
            status = cluster.stop_launcher() if is_interrupted else process.wait(2 * TIMEOUT_S)
        finally:
            process.kill()
    # A loaded machine can break a promise.
    result = {0: "PASS", 1: "FAIL", 3: "INVALID"}[status]
    wait_for_text(browser, "verdict", "^The run was not checked.*interrupted" if is_interrupted
                  else rf"^{result}.*users had no usable access node.*"
                       rf"minimum-rate availability [\d.]+% · results in {output}$")
    wait_for_text(browser, "connection", "^Finished$")
    assert not browser.find_element(By.ID, "connection-help").is_displayed()
    browser.get("about:blank")
