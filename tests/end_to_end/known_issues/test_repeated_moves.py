"""Terminals that move to another beam twice within a few epochs."""

import random
import time

from expected_failure import assert_promise, mark_known_issue
from lasting_cluster import USER_COUNT, Cluster, write_scenario

TERMINAL_COUNT = 100


@mark_known_issue("a grant returns to the beam of an earlier position for one epoch")
def test_grant_stays_on_the_beam_of_the_latest_position(program, tmp_path):
    generator = random.Random(1)

    def draw_position():
        return {"lat_deg": generator.uniform(-2, 2), "lon_deg": generator.uniform(6, 14)}

    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster()
        client = cluster.connect_client()
        states = client.create_terminals(
            {**draw_position(), "demand_bps": 100_000, "admission": {"min_rate_bps": 16_000}}
            for _ in range(TERMINAL_COUNT))
        cluster.wait_until_healthy(USER_COUNT + TERMINAL_COUNT)
        for _ in range(20):
            for delay_s in (0.3, 1.2):
                client.update_terminals({"user": state.user, **draw_position()} for state in states)
                time.sleep(delay_s)
        examples = [example["explanation"] for report in cluster.read_window_reports()
                    for example in report["violation_examples"]
                    if example["kind"] == "displaced_minimum"]
        assert_promise(not any("beam_change" in text for text in examples), examples)
