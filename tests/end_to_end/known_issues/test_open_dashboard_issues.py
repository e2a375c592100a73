"""Open bugs of the dashboard, in headless Chromium."""

import contextlib
import json
import re

import pytest
from expected_failure import assert_promise, mark_known_issue, poll_condition, require_precondition
from ring_cluster import create_users, list_users, move_users, start_ring
from selenium.common.exceptions import WebDriverException
from selenium.webdriver.common.by import By
from test_dashboard import browser, select_user, wait_for_text  # noqa: F401


@pytest.fixture
def dashboard(browser, program, tmp_path):  # noqa: F811
    with start_ring(program, tmp_path) as (cluster, client):
        url = json.loads((cluster.directory / "api.json").read_text())["url"]
        browser.get(f"{url}/#token={(cluster.directory / 'api.token').read_text().strip()}")
        wait_for_text(browser, "connection", "^Live$")
        yield browser, cluster, client
        browser.get("about:blank")


def assert_promised_text(page, element_id, pattern):
    def read_text():
        with contextlib.suppress(WebDriverException):  # The page can reload at any time.
            return page.find_element(By.ID, element_id).text
        return ""

    assert_promise(poll_condition(lambda: re.search(pattern, read_text()), 8), read_text())


@mark_known_issue("the dashboard says Healthy unless no minimum at all is served")
def test_health_shows_suspended_minimums(dashboard):
    page, _, client = dashboard
    users = [user for lon_deg in range(-150, 180, 50)
             for user in create_users(client, 70, lon_deg, min_rate_bps=8_000_000)]
    move_users(client, users, 0, 11)
    require_precondition(poll_condition(lambda: len(list_users(client, "suspended")) > 50, 10),
                         "at most 50 minimums are suspended")
    assert_promised_text(page, "health", "^(Degraded|Outage)")


@mark_known_issue("an open page keeps the regions from before a split")
def test_open_page_reloads_network_after_split(dashboard):
    page, cluster, _ = dashboard
    page.execute_script("performance.clearResourceTimings(); "
                        "performance.setResourceTimingBufferSize(100000)")
    cluster.run_command("split", "--region", 0)

    def has_loaded_network():
        with contextlib.suppress(WebDriverException):
            return page.execute_script("return performance.getEntriesByType('resource')"
                                       ".some(entry => entry.name.endsWith('/network'))")

    assert_promise(poll_condition(has_loaded_network, 8), "the page did not request /v1/network")


@mark_known_issue("the search removes the double quotes that are part of a name")
def test_search_finds_name_in_double_quotes(dashboard):
    page, _, client = dashboard
    client.create_terminal(0, 10, name='"Aurora"')
    select_user(page, '"Aurora"')
    assert_promised_text(page, "user-summary", '^(?!No terminal).*"Aurora"')
