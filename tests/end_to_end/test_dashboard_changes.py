"""The dashboard in headless Chromium, while the cluster changes."""

import contextlib
import json
import time

import pytest
from lasting_cluster import SATELLITE_COUNT, start_hosts
from process_cluster import wait_until
from ring_cluster import create_users, list_users, move_users, read_samples, start_ring
from selenium.common.exceptions import WebDriverException
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from test_dashboard import browser, select_user, wait_for_text  # noqa: F401

# Records the network and the user's state with which the map was last drawn.
OBSERVE_MAP = """return import("./map_panel.js").then(({MapPanel: {prototype}}) => {
  if (!("drawn" in window)) {
    window.drawn = null;
    const {drawFrame} = prototype;
    prototype.drawFrame = function (timeS, node, terminal) {
      window.drawn = {network: this.network, terminal: terminal || {}};
      drawFrame.call(this, timeS, node, terminal);
    };
  }
  return window.drawn;
});"""


def open_dashboard(page, cluster):
    url = json.loads((cluster.directory / "api.json").read_text())["url"]
    page.get(f"{url}/#token={(cluster.directory / 'api.token').read_text().strip()}")
    wait_for_text(page, "connection", "^Live$")


@pytest.fixture
def dashboard(browser, program, tmp_path):  # noqa: F811
    with start_ring(program, tmp_path) as (cluster, client):
        open_dashboard(browser, cluster)
        yield browser, cluster, client
        browser.get("about:blank")


def wait_for_map(page, predicate):
    def is_drawn():
        with contextlib.suppress(WebDriverException):  # The page can reload at any time.
            return (drawn := page.execute_script(OBSERVE_MAP)) and predicate(drawn)

    wait_until(is_drawn)


def test_health_shows_suspended_minimums(dashboard):
    page, _, client = dashboard
    users = [user for lon_deg in range(-150, 180, 50)
             for user in create_users(client, 70, lon_deg, min_rate_bps=8_000_000)]
    move_users(client, users, 0, 11)
    wait_until(lambda: len(list_users(client, "suspended")) > 50)
    wait_for_text(page, "health", "^(Degraded|Outage): .*minimums unserved")


def test_health_shows_a_leader_without_gateway_contact(dashboard):
    page, cluster, client = dashboard
    client.inject_fault("cut", "controller:0.*", None, peer="gateway:*")
    wait_for_text(page, "health", "^(Degraded|Outage): .*leaders that reach no gateway 1")
    cluster.run_command("fault", "heal", "controller:0.*")
    wait_for_text(page, "health", "^Healthy$")


def test_availability_names_the_seconds_that_a_restarted_host_lost(dashboard):
    page, cluster, _ = dashboard
    cluster.wait_until_time(15)
    cluster.crash_node("terminal-host-1")
    wait_for_text(page, "summary", r"last (1[4-9]|[2-9]\d) s\s+≥ [\d.]+% · \d+ s incomplete")


def test_open_page_follows_a_split(dashboard):
    page, cluster, _ = dashboard
    cluster.run_command("split", "--region", 0)
    wait_for_map(page, lambda drawn: len(drawn["network"]["regions"]) == 2)


def test_open_page_follows_a_gateway_move(dashboard, tmp_path):
    page, cluster, _ = dashboard
    (tmp_path / "gateways.csv").write_text("name,lat,lon\nb,1,10\n")
    cluster.run_command("apply", "--gateways", tmp_path / "gateways.csv")
    wait_for_map(page, lambda drawn: drawn["network"]["gateways"][1]["position"] == [1, 10])


def test_header_omits_retired_satellites(dashboard):
    page, cluster, _ = dashboard
    cluster.run_command("apply", "--retire", "satellite:40")
    wait_for_text(page, "scenario", f"· {SATELLITE_COUNT - 1} satellites · 1 cells")


def test_map_follows_a_move_that_changes_no_link(dashboard):
    page, _, client = dashboard
    terminal = client.create_terminal(0, 10)
    select_user(page, terminal.user)
    wait_for_map(page, lambda drawn: drawn["terminal"].get("user") == terminal.user)
    terminal.set_position(0, 50)
    wait_for_map(page, lambda drawn: drawn["terminal"].get("lon_deg") == 50)


def test_search_reaches_every_name(dashboard):
    page, _, client = dashboard
    texts = {"Aurora": "Aurora", '"Aurora"': '"Aurora"', " Aurora": " Aurora", "7": '"7"',
             '"7"': '""7""'}
    users = {name: client.create_terminal(0, 10, name=name).user for name in texts}
    user_input = page.find_element(By.ID, "user-id")
    for name, text in texts.items():
        select_user(page, text)
        wait_until(lambda: user_input.get_attribute("value").isdigit())
        assert user_input.get_attribute("value") == str(users[name]), name


def test_rates_are_not_rounded(dashboard):
    page, _, client = dashboard
    [user] = create_users(client, 1, 10, min_rate_bps=1_250_000, max_rate_bps=1_340_000)
    select_user(page, user)
    wait_for_text(page, "user-summary", "min 1.25 Mbit/s · max 1.34 Mbit/s")


def test_token_that_is_not_ascii_is_wrong(dashboard):
    page, _, _ = dashboard
    page.execute_script("sessionStorage.clear()")
    page.refresh()
    page.find_element(By.ID, "token").send_keys("пароль", Keys.ENTER)
    wait_for_text(page, "login-error", "The token is wrong")


def test_each_of_several_machines_shows_the_whole_cluster(browser, make_hosts):  # noqa: F811
    hosts = make_hosts(time.time() + 6)
    start_hosts(hosts)
    ferry = hosts["edge"].connect_client().create_terminal(0, 10, name="ferry")
    ferry.request_admission(128_000)
    for cluster in hosts.values():
        open_dashboard(browser, cluster)
        wait_for_text(browser, "health", "^Healthy$")
        wait_for_text(browser, "regions", r"0\.\d [abc]\s+[1-9]\d*\s+121")
        wait_for_text(browser, "summary", r"(?s)121 and 0 refused.*61 of 61.*49 of 49")
    select_user(browser, ferry.user)
    wait_for_text(browser, "user-summary", "ferry · customers · admitted.* · min 128")
    select_user(browser, "tug")
    wait_for_text(browser, "user-summary", '^No terminal has the name "tug"')
    select_user(browser, "ferry")
    wait_for_text(browser, "user-summary", "ferry · customers · admitted")

    hosts["edge"].run_command("down")
    reason = "no access node reaches a gateway"
    wait_until(lambda: hosts["c"].get_status()["reason"] == reason)
    wait_for_text(browser, "health", rf"^Outage: not serving \({reason}\).*minimums unknown 61")
    wait_for_text(browser, "summary", r"(?s)121 · .*0 of 61 · 61 unknown.*≥ \d\d?\.\d+%")
    wait_for_text(browser, "tiles-summary", "^Incomplete")
    client = hosts["c"].connect_client()
    wait_until(lambda: read_samples(client, "skylease_cluster_serving ") == [0])
    assert not read_samples(client, 'skylease_node_up{node="gateway:a"')

    hosts["a"].run_command("down")
    hosts["b"].run_command("down")
    wait_for_text(browser, "health", "regions without a leader 1")
    wait_for_text(browser, "regions", r"none\s+[1-9]\d*\s+unknown")
    browser.get("about:blank")
