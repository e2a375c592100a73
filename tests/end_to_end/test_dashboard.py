"""The dashboard in headless Chromium."""

import contextlib
import json
import os
import re
import shutil
import signal

import pytest
from lasting_cluster import Cluster, write_scenario
from process_cluster import TIMEOUT_S, wait_until
from selenium import webdriver
from selenium.common.exceptions import WebDriverException
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.action_chains import ActionChains
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.select import Select
from served_cluster import start_cluster

BROWSER_ARGUMENTS = [
    "--headless",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-dev-shm-usage",
    "--disable-gpu",
    "--disable-quic",
    "--disable-sync",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    "--no-first-run",
    "--no-proxy-server",
]
# Backgrounds, axes and labels are nearly grey, so only data has saturated pixels.
COUNT_SATURATED_PIXELS = """
const canvas = document.getElementById(arguments[0]);
const {data} = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
let count = 0;
for (let index = 0; index < data.length; index += 4) {
  if (data[index + 3] < 80) continue;
  const channels = data.subarray(index, index + 3);
  if (Math.max(...channels) - Math.min(...channels) > 80) ++count;
}
return count;
"""


@pytest.fixture(scope="module")
def cluster(program, tmp_path_factory):
    with start_cluster(program, tmp_path_factory.mktemp("dashboard")) as started:
        yield started


@pytest.fixture(scope="module")
def browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    options.ignore_local_proxy_environment_variables()
    for argument in BROWSER_ARGUMENTS + (["--no-sandbox"] if os.geteuid() == 0 else []):
        options.add_argument(argument)
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        viewport = {"width": 1280, "height": 720, "deviceScaleFactor": 1, "mobile": False}
        driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", viewport)
        yield driver


@pytest.fixture
def page(browser, cluster):
    browser.get("about:blank")
    browser.get(f"{cluster.url}/#token={cluster.token}")
    wait_for_text(browser, "connection", "^Live$")
    yield browser
    # A node that does not answer causes an expected entry from the source "network".
    entries = [entry for entry in browser.get_log("browser") if entry["level"] == "SEVERE"]
    assert [entry for entry in entries if entry["source"] != "network"] == []


def wait_for_text(browser, element_id, pattern):
    def has_text():
        # The page can reload at any time.
        with contextlib.suppress(WebDriverException):
            return re.search(pattern, browser.find_element(By.ID, element_id).text)

    wait_until(has_text)


def wait_for_drawing(browser, canvas_id):
    wait_until(lambda: browser.execute_script(COUNT_SATURATED_PIXELS, canvas_id) > 10)


def is_wholly_visible(browser, element_id):
    return browser.execute_script("""
      const element = document.getElementById(arguments[0]);
      const {left, top, right, bottom} = element.getBoundingClientRect();
      return element.scrollWidth <= element.clientWidth &&
        element.scrollHeight <= element.clientHeight &&
        document.elementFromPoint(left + 5, top + 5) === element &&
        document.elementFromPoint(right - 5, bottom - 5) === element;""", element_id)


def click_button(browser, label):
    browser.find_element(By.XPATH, f"//button[text()='{label}']").click()


def select_user(browser, user):
    keys = [Keys.CONTROL, "a", Keys.NULL, str(user), Keys.ENTER]
    browser.find_element(By.ID, "user-id").send_keys(*keys)


def test_page_asks_for_the_token_and_keeps_it_out_of_the_url(page, cluster):
    assert cluster.token not in page.current_url
    page.execute_script("sessionStorage.clear()")
    page.refresh()
    token_input = page.find_element(By.ID, "token")
    token_input.send_keys("wrong", Keys.ENTER)
    wait_for_text(page, "login-error", "wrong")
    assert not page.find_element(By.ID, "dashboard").is_displayed()
    token_input.clear()
    token_input.send_keys(cluster.token, Keys.ENTER)
    wait_for_text(page, "connection", "^Live$")


def test_panels_show_the_cluster_and_load_only_from_it(page, cluster):
    wait_for_text(page, "summary", r"Admitted users\s+290\b")
    wait_for_text(page, "regions", r"^0 0\.\d [abc] \d+ 290")
    wait_for_text(page, "beam-summary", r"[1-9]\d* units granted")
    for canvas_id in ["map", "availability", "beam", "user"]:
        wait_for_drawing(page, canvas_id)
    urls = page.execute_script("return performance.getEntriesByType('resource').map(e => e.name)")
    assert f"{cluster.url}/land-50m.json" in urls
    assert all(url.startswith(cluster.url) for url in urls)


def test_satellites_move_and_the_view_changes(page):
    script = "return document.getElementById(arguments[0]).toDataURL()"
    wait_for_drawing(page, "map")
    images = set()
    wait_until(lambda: images.add(page.execute_script(script, "map")) or len(images) > 5)
    base_image = page.execute_script(script, "map-base")
    click_button(page, "World")
    wait_until(lambda: page.execute_script(script, "map-base") != base_image)


def test_coastlines_enclose_the_continents(page):
    land = [(-4, 40), (100, 60), (20, 0), (-100, 40), (-60, -10), (135, -25), (60, -80)]
    sea = [(-30, 40), (-150, 0), (80, -30), (0, 70), (-20, -16.5)]
    script = """return import("./base_map.js").then(module => module.loadLand()).then(path => {
      const context = document.createElement("canvas").getContext("2d");
      return arguments[0].map(([lon, lat]) => context.isPointInPath(path, lon, lat));
    });"""
    assert page.execute_script(script, land + sea) == [True] * len(land) + [False] * len(sea)


def test_names_stay_text(page):
    select_user(page, 200)
    wait_for_text(page, "user-summary", "^<i>villages</i> ")
    page.find_element(By.ID, "fault-target").send_keys("gateway:<b>x</b>", Keys.ENTER)
    wait_for_text(page, "fault-error", '"gateway:<b>x</b>" matches nothing')


def test_long_error_is_wholly_visible(page):
    page.find_element(By.ID, "fault-target").send_keys("gateway:" + 300 * "x", Keys.ENTER)
    wait_for_text(page, "fault-error", "matches nothing")
    assert is_wholly_visible(page, "fault-error")


def test_unknown_user_clears_the_panel(page):
    wait_for_text(page, "user-summary", "^town")
    select_user(page, 400)
    wait_for_text(page, "user-summary", "^user = 400: expected an integer from 0 to 399$")
    select_user(page, 128 * "W")
    wait_for_text(page, "user-summary", '^No terminal has the name "W{128}"$')
    page.execute_script("scrollTo(0, document.body.scrollHeight)")
    assert is_wholly_visible(page, "user-summary")


def test_worst_tile_leads_to_a_refused_user_and_its_reason(page, cluster):
    def click_first_tile():
        with contextlib.suppress(WebDriverException):  # An update replaces the rows.
            page.find_element(By.CSS_SELECTOR, "#tiles button").click()
            return True

    states = cluster.client.create_terminals(
        {"lat_deg": lat_deg, "lon_deg": -9.5, "admission": {"min_rate_bps": 4_000_000_000}}
        for lat_deg in (39.5, 42.5, 42.5, 42.5))
    refusal = r"refused \(no_capacity\)"
    wait_for_text(page, "tiles", rf"^42\.\d°N 9\.\d°W 3 {refusal}\n39\.\d°N 9\.\d°W 1 {refusal}$")
    user_input = page.find_element(By.ID, "user-id")
    wait_until(lambda: click_first_tile()
               and user_input.get_attribute("value") == str(states[1].user))
    wait_for_text(page, "user-summary", f"{refusal}: the minimum does not fit")
    cluster.client.delete_terminals(state.user for state in states)
    wait_for_text(page, "tiles-summary", "^Every request is admitted")


def test_capacity_lists_the_fullest_area_first(page, cluster):
    terms = {"min_rate_bps": 50_000_000}
    terminal = cluster.client.create_terminal(41, -8)
    click_button(page, "Capacity")
    wait_for_text(page, "capacity-areas", r"^\d\d\.\d°N \d\.\d°W \d+% [\d.]+ Mbit/s")
    area = {"lat_deg": 50, "lon_deg": -20, "start_s": 0, "end_s": 1000, "radius_km": 1}
    terms["min_rate_bps"] = cluster.client.quote_itinerary(terms, area).highest_rate_bps
    cluster.client.create_booking(terminal.user, terms, area)
    wait_for_text(page, "capacity-areas", r"^(49|50)\.\d°N (19|20)\.\d°W [1-9]\d%")
    cluster.client.delete_terminal(terminal.user)


def test_beam_follows_and_marks_the_user_with_the_entered_name(page, cluster):
    with cluster.client.create_terminal(42, -9, name="<b>Ærø</b> & co") as terminal:
        terminal.request_admission(500_000, timeout_s=TIMEOUT_S)
        select_user(page, " <b>Ærø</b> & co ")
        wait_for_text(page, "user-summary", "^<b>Ærø</b> & co · external · admitted")
        wait_for_text(page, "beam-mark", f"white: .* units of user {terminal.user}$")


def test_user_panel_shows_the_service_class_and_a_refused_change(page, cluster):
    with cluster.client.create_terminal(42, -9) as terminal:
        terminal.request_admission(500_000, priority=2, weight=4, max_rate_bps=3_000_000,
                                   timeout_s=TIMEOUT_S)
        select_user(page, terminal.user)
        terminal.request_admission(4_000_000_000, timeout_s=TIMEOUT_S)
        wait_for_text(page, "user-summary", r"change refused \(no_capacity\): the minimum .*"
                      "min 500 kbit/s · max 3.0 Mbit/s · priority 2 · weight 4")


def test_hanging_server_is_not_live(page, cluster):
    cluster.process.send_signal(signal.SIGSTOP)
    try:
        wait_for_text(page, "connection", "^No update for|^Disconnected")
        assert not page.find_element(By.ID, "health").is_displayed()
    finally:
        cluster.process.send_signal(signal.SIGCONT)
    wait_for_text(page, "connection", "^Live$")


def test_double_click_injects_one_fault(page, cluster):
    def list_kills():
        faults = cluster.get_json("/v1/faults")["faults"]
        return [fault for fault in faults if fault["start_s"] >= start_s]

    wait_for_text(page, "summary", r"Minimums served\s+[1-9]")
    start_s = cluster.client.get_status().time_s
    duration = page.find_element(By.ID, "fault-duration")
    duration.clear()
    duration.send_keys("1")
    button = page.find_element(By.XPATH, "//button[text()='Kill busiest satellite']")
    ActionChains(page).double_click(button).perform()
    wait_until(lambda: any(fault["end_s"] for fault in list_kills()))
    assert len(list_kills()) == 1


def test_page_shows_dead_gateways_and_survives_a_restart(browser, program, tmp_path):
    def read_token():
        return (cluster.directory / "api.token").read_text().strip()

    second_region = """
        [[populations]]
        name = "east"
        count = 120
        area = { lat_deg = 0, lon_deg = 40, radius_km = 30 }
    """
    scenario = write_scenario(tmp_path, "scheduler.region_user_count = 120", second_region)
    with Cluster(program, tmp_path / "state", scenario) as cluster:
        cluster.start_cluster()
        url = json.loads((cluster.directory / "api.json").read_text())["url"]
        browser.get(f"{url}/#token={read_token()}")
        wait_for_text(browser, "health", "^Healthy$")
        wait_for_text(browser, "summary", r"Regions with a leader\s+2 of 2")
        client = cluster.connect_client()
        client.create_terminals([{"lat_deg": 60.5, "lon_deg": 100.5, "admission": {}}])
        wait_for_text(browser, "tiles", r"60\.\d°N 100\.\d°E 1 request not answered")
        customer = client.create_terminal(0, 100, name="east")
        customer.request_admission(64_000, timeout_s=TIMEOUT_S)
        select_user(browser, "east")
        wait_for_text(browser, "beam-mark", f"units of user {customer.user}$")
        cluster.run_command("fault", "kill", "gateway:b", "gateway:c")
        wait_for_text(browser, "health", "^Degraded: gateways down 2,")
        wait_for_text(browser, "summary", r"Gateways up\s+1 of 3")
        stop_s = cluster.run_command("fault", "kill", "gateway:a")["time_s"]
        wait_for_text(browser, "health", "^Outage: .*gateways down 3,")
        wait_for_text(browser, "tiles", r"^\S+ \S+°E \d+ minimum (not served|suspended)")

        cluster.run_command("down")
        wait_for_text(browser, "connection-help", "api.json")
        browser.execute_script("scrollTo(0, document.body.scrollHeight)")
        assert is_wholly_visible(browser, "connection-help")
        cluster.start_cluster("--http-port", url.rsplit(":", 1)[1])
        wait_for_text(browser, "login-error", "each start makes a new one")
        browser.find_element(By.ID, "token").send_keys(read_token(), Keys.ENTER)
        wait_for_text(browser, "connection", "^Live$")
        span_s = int(re.search(r"last (\d+) s", browser.find_element(By.ID, "summary").text)[1])
        assert span_s <= cluster.get_status()["time_s"] - stop_s
        browser.get("about:blank")


def test_button_kills_the_leader_and_the_table_shows_a_higher_term(page, cluster):
    def read_term():
        return int(page.execute_script("return regions.rows[0].cells[2].textContent"))

    wait_for_text(page, "regions", r"^0 0\.\d")
    initial_term = read_term()
    click_button(page, "Kill leader")
    wait_for_text(page, "faults", r"kill controller:0\.\d")
    wait_until(lambda: read_term() > initial_term)


def test_killed_access_node_shows_in_the_beam_panel_and_as_a_restore(page, cluster):
    with cluster.client.create_terminal(42, -9) as terminal:
        terminal.request_admission(500_000, max_links=1, timeout_s=TIMEOUT_S)
        name = terminal.wait_until(lambda state: state.granted_rate_bps, TIMEOUT_S).links[0].name
        # Selecting the node that is shown fires no event, so the panel would keep following a user.
        node_select = Select(page.find_element(By.ID, "beam-node"))
        node_select.select_by_index(1)
        node_select.select_by_visible_text(name)
        cluster.client.inject_fault("kill", name, None)
        wait_for_text(page, "beam-summary", f"{name} did not answer")
        wait_for_text(page, "restores-summary", r"\d+ restores")
        wait_for_drawing(page, "restores")
