"""Shows that every check can fail, and that it passes just inside its limit."""

import pytest

from .check import find_disagreements, list_user_ranges
from .planted_run import BEST_EFFORT_USER, CELL, END_EPOCH, MIN_RATE_BPS, MINIMUM_USER, NEW_USER


def test_shared_unit(run, excess):
    run.best_effort_grant["first_unit"] -= excess
    run.assert_counters("double_grant", is_broken=excess)


def test_shared_epoch_in_a_discarded_version(run, excess):
    run.add_grant(BEST_EFFORT_USER, END_EPOCH - excess, end_epoch=205, first_unit=77, adopted=0)
    run.assert_counters("double_grant", is_broken=excess)


def test_accepted_plan_of_a_lower_term(run, excess):
    run.add_plan(1000, term=1, result="stale_term")
    run.add_plan(1000, term=1, region=1)
    run.add_plan(2000, term=2 - excess)
    run.assert_counters("stale_term", is_broken=excess)


def test_lower_term_after_a_grant_whose_plan_row_was_lost(run, excess):
    run.best_effort_grant["term"] += excess
    run.add_plan(2000, term=2)
    run.assert_counters("stale_term", is_broken=excess)


@pytest.mark.parametrize(
    "term, origin, has_restarted, plan_ms, is_broken",
    [
        (0, "restore", True, 11000, False),
        (0, "restore", False, 11000, True),
        (0, "restore", True, 9000, True),
        (0, "plan", True, 11000, True),
        (1, "restore", True, 11000, True),
    ],
)
def test_only_an_unfenced_claim_may_lack_a_term(
    run, term, origin, has_restarted, plan_ms, is_broken
):
    if has_restarted:
        run.add_fault("satellite:0", 8010, 8020)
    run.add_plan(plan_ms, term=2)
    run.add_grant(BEST_EFFORT_USER, 100, end_epoch=101, first_unit=9000, term=term, origin=origin)
    run.assert_counters("stale_term", is_broken=is_broken)


def test_grant_first_sent_under_a_lower_term(run, excess):
    run.add_plan(run.minimum_grant["sent_ms"] - excess, term=3)
    run.assert_counters("stale_term", is_broken=excess)


@pytest.mark.parametrize(
    "values, is_broken",
    [
        (dict(version=1, adopted=0), True),
        (dict(version=1, sent_ms=100), True),
        (dict(version=1, sent_ms=100, adopted=0), False),
        (dict(version=2, sent_ms=160, unit_count=11), True),
        (dict(version=2, sent_ms=160), False),
    ],
    ids=["sent_late", "adopted_late", "discarded_late", "two_contents", "lapse"],
)
def test_version_order(run, values, is_broken):
    run.best_effort_grant["end_epoch"] = 49
    run.add_grant(BEST_EFFORT_USER, 50, first_unit=4000, **values)
    run.assert_counters("version_regression", is_broken=is_broken)


def readmit_minimum(run):
    """Releases the minimum at 5 s, and admits it again at 8 s. Returns its new grant."""
    run.displace_minimum(30)
    run.add_event(MINIMUM_USER, 5000, "released", sequence=2)
    run.add_exchange(MINIMUM_USER, 7500, 8000, "admitted", sequence=3, min_rate_bps=MIN_RATE_BPS)
    return run.grants[-1]


def test_refusal_after_a_second_admission(run, excess):
    readmit_minimum(run)
    answer = dict(answer="refused", reason="no_capacity") if excess else dict(answer="admitted")
    run.add_exchange(MINIMUM_USER, 18_000, 18_100, sequence=4, min_rate_bps=MIN_RATE_BPS, **answer)
    run.assert_counters("lost_admission", is_broken=excess)


def test_outage_after_a_second_admission(run, excess):
    readmit_minimum(run)["end_epoch"] -= 50 * excess
    run.assert_counters("unserved_minimum", "displaced_minimum", is_broken=excess)
    assert run.check_promises().findings.counts["minimum_epochs"] == (50 - 2) + (END_EPOCH - 80)


def test_refusal_before_the_release(run, excess):
    run.best_effort_grant["end_epoch"] = 55
    run.add_event(BEST_EFFORT_USER, 5000 + excess, "released", sequence=3)
    run.add_exchange(BEST_EFFORT_USER, 4900, 5000, "refused", sequence=2, reason="no_capacity")
    run.assert_counters("lost_admission", is_broken=excess)


def test_lower_minimum(run, excess):
    values = dict(sequence=2, min_rate_bps=MIN_RATE_BPS - excess)
    run.add_exchange(MINIMUM_USER, 4900, 5000, "admitted", **values)
    run.admissions[-2]["min_rate_bps"] = MIN_RATE_BPS
    run.assert_counters("lost_admission", "invalid_answer", is_broken=excess)


def test_forgotten_user(run, excess):
    run.add_exchange(NEW_USER, 0, 1000, "admitted")
    run.add_link(NEW_USER, 0, start_ms=6000 + 100 * excess)
    run.assert_counters("lost_admission", is_broken=excess)


@pytest.mark.parametrize(
    "answers",
    [
        [dict(event="refused", reason="no_capacity"), dict(event="admitted")],
        [dict(event="refused", reason=reason) for reason in ("no_capacity", "commit_timeout")],
        [dict(event="refused")],
        [dict(event="admitted", min_rate_bps=1)],
        [dict(event="admitted", sequence=2)],
    ],
    ids=["two_answers", "late_timeout", "no_reason", "other_rate", "no_request"],
)
def test_invalid_answer(run, answers):
    run.add_event(NEW_USER, 19_000, "request")
    for index, values in enumerate(answers):
        run.add_event(NEW_USER, 19_500 + index, **values)
    run.assert_counters("invalid_answer")


@pytest.mark.parametrize(
    "first_answer, voided_answer, is_broken",
    [
        (dict(event="admitted"), dict(reason="commit_timeout"), False),
        (dict(event="refused", reason="commit_timeout"), dict(), True),
        (dict(event="admitted"), dict(reason="no_capacity"), True),
        (dict(event="admitted"), dict(reason="commit_timeout", sequence=2), True),
        (dict(event="refused", reason="commit_timeout"), dict(reason="commit_timeout"), True),
    ],
)
def test_voided_answer(run, first_answer, voided_answer, is_broken):
    run.add_event(NEW_USER, 19_000, "request")
    run.add_event(NEW_USER, 19_500, **first_answer)
    run.add_event(NEW_USER, 19_600, "voided", **voided_answer)
    run.assert_counters("invalid_answer", is_broken=is_broken)


def test_gap_in_a_minimum(run, excess):
    run.interrupt_minimum(20 + excess)
    run.assert_counters("unserved_minimum", is_broken=excess)
    assert run.check_promises().findings.counts["lost_epochs"] == 20 + excess


def test_partial_protection_copy_adds_nothing(run, excess):
    run.minimum_grant["rate_bps"] -= 1
    run.add_grant(MINIMUM_USER, 2, 4000 - excess, access_node=1, origin="protection")
    run.assert_counters("unserved_minimum", is_broken=excess)


@pytest.mark.parametrize(
    "values",
    [
        dict(rate_bps=MIN_RATE_BPS - 1),
        dict(rate_bps=MIN_RATE_BPS + 1),
        dict(beam=1),
        dict(adopted=0),
        dict(received_ms=3000),
    ],
    ids=["low_rate", "high_modulation", "other_beam", "discarded", "late"],
)
def test_grant_that_does_not_carry_the_minimum(run, values):
    run.minimum_grant.update(values)
    run.assert_counters("unserved_minimum")


@pytest.mark.parametrize(
    "has_notice, spare_units, is_broken",
    [(True, 3999, False), (True, 4000, True), (False, 3999, True)],
)
def test_suspension_needs_a_notice_and_a_full_beam(run, has_notice, spare_units, is_broken):
    run.keep_one_satellite()
    run.interrupt_minimum(30)
    run.add_second_minimum(3800, 10_000 - spare_units, end_epoch=80, priority=1)
    run.add_event(NEW_USER, 8000, "released", sequence=2)
    if has_notice:
        run.add_event(MINIMUM_USER, 5500, "suspended")
    run.assert_counters("unserved_minimum", is_broken=is_broken)


@pytest.mark.parametrize("replica_count, is_broken", [(2, True), (3, False)])
def test_only_a_failed_majority_stops_the_clock(run, replica_count, is_broken):
    run.interrupt_minimum(60)
    for rank in range(replica_count):
        run.add_fault(f"controller:0.{rank}", 5000, 9000, "pause")
    run.assert_counters("unserved_minimum", is_broken=is_broken, exemption="no_quorum")


@pytest.mark.parametrize("action", ["kill", "pause", "cut", "hold"])
def test_restore_after_a_fault(run, excess, action):
    run.add_fault("satellite:0", 5000, action=action)
    run.interrupt_minimum(1, access_node=1)
    run.add_grant(BEST_EFFORT_USER, 70 + excess, access_node=1, first_unit=4000)
    run.assert_counters("slow_restore", is_broken=excess)


def test_restore_after_a_standby_sets(run, excess):
    run.coverage[4 * BEST_EFFORT_USER + 1]["end_ms"] = 5000
    run.links[2 * BEST_EFFORT_USER + 1]["end_ms"] = 5000 + excess
    run.best_effort_grant["end_epoch"] = 10
    run.assert_counters("slow_restore", is_broken=excess)


def test_drop_without_an_alternative_is_no_violation(run):
    run.keep_one_satellite()
    run.add_fault("satellite:0", 5000)
    run.assert_counters()


def test_no_service_is_owed_while_all_gateways_have_failed(run, excess):
    run.parameters.gateway_count = 2 + excess
    run.add_fault("gateway:a", 3000)
    run.add_fault("gateway:b", 5000, 9000, "pause")
    run.displace_minimum(40)
    run.assert_counters("unserved_minimum", "displaced_minimum", is_broken=excess)


@pytest.mark.parametrize("cuts_gateways", [False, True])
@pytest.mark.parametrize("node_count", [1, 4])
def test_cut_from_all_gateways_excuses_only_its_access_nodes(run, cuts_gateways, node_count):
    run.parameters.gateway_count = 2
    names = ["satellite:2", "satellite:0", "satellite:1", "cell:3"][:node_count]
    sides = ["gateway:a", "gateway:b"], names
    nodes, peers = sides if cuts_gateways else reversed(sides)
    for node in nodes:
        run.add_fault(node, 5000, 9000, "cut", ";".join(peers))
    run.displace_minimum(40)
    run.assert_counters("unserved_minimum", "displaced_minimum", is_broken=node_count == 1)


def test_cut_from_one_of_two_gateways_excuses_nothing(run):
    run.parameters.gateway_count = 2
    run.add_fault("satellite:0", 5000, 9000, "cut", "gateway:a")
    run.displace_minimum(1)
    run.assert_counters("displaced_minimum")


def interrupt_coverage(run, node_count):
    for row in run.coverage[4 * BEST_EFFORT_USER:][:node_count]:
        run.coverage.append(row | dict(start_ms=8000))
        row["end_ms"] = 5000
    run.best_effort_grant["end_epoch"] = 50


@pytest.mark.parametrize("has_demand", [False, True])
@pytest.mark.parametrize("lost_node_count", [3, 4])
def test_only_an_idle_user_without_an_alternative_needs_no_grant(run, has_demand, lost_node_count):
    interrupt_coverage(run, lost_node_count)
    run.demand[0].update(time_ms=8000 if has_demand else 12_000)
    run.assert_counters("slow_restore", is_broken=has_demand or lost_node_count == 3,
                        exemption="idle_coverage_return")


@pytest.mark.parametrize("has_demand", [False, True])
def test_idle_user_that_loses_its_alternative_after_a_drop_needs_no_grant(run, has_demand):
    interrupt_coverage(run, 4)
    run.add_fault("satellite:2", 4500)
    run.add_link(BEST_EFFORT_USER, 2)
    run.best_effort_grant["end_epoch"] = 45
    run.demand[0].update(time_ms=8000 if has_demand else 12_000)
    run.assert_counters("slow_restore", is_broken=has_demand, exemption="idle_coverage_return")


@pytest.mark.parametrize("host_index", [0, 1])
def test_only_a_restart_of_its_own_host_excuses_a_returning_user(run, host_index):
    interrupt_coverage(run, 4)
    run.add_fault(f"terminal_host:{host_index}", 5000, 8000)
    run.assert_counters("slow_restore", is_broken=host_index == 1, exemption="host_restart")


def test_restarted_replica_votes_only_after_two_seconds_beside_a_quorum(run, excess):
    run.add_fault("controller:0.0", 1000, 1100)
    run.add_fault("controller:0.1", 500)
    run.add_fault("controller:0.2", 3099 + excess)
    run.add_grant(BEST_EFFORT_USER, 50, access_node=1, origin="restore")
    run.assert_counters("unadopted_claim", is_broken=excess)


def test_quorum_needs_one_replica_that_reaches_a_gateway(run, excess):
    run.parameters.gateway_count = 2
    peers = ";".join(f"controller:0.{rank}" for rank in range(5 - excess))
    for gateway in "gateway:a", "gateway:b":
        run.add_fault(gateway, 4000, None, "cut", peers)
    run.add_grant(BEST_EFFORT_USER, 50, access_node=1, origin="restore")
    run.assert_counters("unadopted_claim", is_broken=excess)


@pytest.mark.parametrize("sync_ms, replica_count", [(2000, 3), (1999, 5), (2000, 2)])
def test_adoption_needs_disks_that_sync_within_two_seconds(run, sync_ms, replica_count):
    for rank in range(replica_count):
        run.add_fault(f"controller:0.{rank}", 4000, None, "slow_disk", sync_ms=sync_ms)
    run.add_grant(BEST_EFFORT_USER, 50, access_node=1, origin="restore")
    run.assert_counters("unadopted_claim", is_broken=replica_count != 3)


@pytest.mark.parametrize("restarts", [False, True])
def test_restarted_group_needs_every_disk(run, restarts):
    run.add_fault("controller:0.1", 3000, None, "slow_disk", sync_ms=2000)
    for rank in range(5 * restarts):
        run.add_fault(f"controller:0.{rank}", 4000, 4200)
    run.add_grant(BEST_EFFORT_USER, 50, access_node=1, origin="restore")
    run.assert_counters("unadopted_claim", is_broken=not restarts)


@pytest.mark.parametrize("reason", ["unprotected", "no_coverage"])
def test_protection_mark_is_no_second_decision(run, reason):
    run.add_event(MINIMUM_USER, 3000, "admitted", min_rate_bps=MIN_RATE_BPS, reason=reason)
    run.assert_counters("invalid_answer", is_broken=reason != "unprotected")


def test_slow_disks_excuse_no_late_answer(run):
    for rank in range(5):
        run.add_fault(f"controller:0.{rank}", 1000, None, "slow_disk", sync_ms=9000)
    run.add_event(NEW_USER, 3000, "request")
    run.assert_counters("unanswered_request")


def plant_return_in_shortage(run, unit_count, end_epoch):
    interrupt_coverage(run, 4)
    standby_coverage = run.coverage[4 * BEST_EFFORT_USER + 1]
    run.keep_one_satellite()
    run.coverage.append(standby_coverage)
    run.add_second_minimum(5500, unit_count, end_epoch, start_epoch=55)
    run.grants[-1]["first_unit"] = 4000


def test_returning_user_is_owed_a_unit_that_no_minimum_needs(run, excess):
    plant_return_in_shortage(run, 6000 - excess, END_EPOCH)
    run.assert_counters("slow_restore", is_broken=excess, exemption="coverage_return_in_shortage")


def test_returning_user_is_owed_a_unit_two_seconds_after_a_shortage(run, excess):
    plant_return_in_shortage(run, 6000, 120)
    run.add_event(NEW_USER, 12_000, "released", sequence=2)
    run.add_grant(BEST_EFFORT_USER, 140 + excess, first_unit=4000)
    run.assert_counters("slow_restore", is_broken=excess, exemption="coverage_return_in_shortage")


@pytest.mark.parametrize("max_links", [1, 2])
def test_spare_capacity_counts_only_within_the_acknowledged_link_limit(run, max_links):
    for row in run.coverage[:4]:
        run.coverage.append(row | dict(start_ms=5000, unit_rate_bps=300))
    run.minimum_grant["end_epoch"] = 50
    run.admissions[1]["max_links"] = max_links
    run.add_event(MINIMUM_USER, 5000, "suspended")
    run.assert_counters("unserved_minimum", is_broken=max_links == 2)


def test_late_answer(run, excess):
    run.add_event(NEW_USER, 1000, "request")
    run.add_exchange(NEW_USER, 4000, 6000 + excess, "refused", reason="no_capacity")
    run.assert_counters("unanswered_request", is_broken=excess)


def test_late_answer_after_a_wait_in_the_host(run, excess):
    run.add_event(NEW_USER, 1000, "queued")
    run.add_exchange(NEW_USER, 4000, 6000 + excess, "refused", reason="no_capacity")
    run.assert_counters("unanswered_request", is_broken=excess)


def test_request_that_is_never_sent(run):
    run.add_event(NEW_USER, 1000, "queued")
    run.assert_counters("unanswered_request")


@pytest.mark.parametrize("event", ["queued", "request"])
def test_host_answers_only_a_request_that_it_has_not_sent(run, event):
    run.add_event(NEW_USER, 1000, event)
    run.add_event(NEW_USER, 2000, "refused", reason="overloaded")
    run.assert_counters("unanswered_request", is_broken=event == "request")


def test_repeated_request_without_an_answer(run):
    run.add_event(BEST_EFFORT_USER, 3000, "request")
    run.assert_counters("unanswered_request")


def test_repeated_request_needs_a_path_to_one_replica(run, excess):
    peers = ";".join(f"controller:0.{rank}" for rank in range(5 - excess))
    for node in "satellite:0", "satellite:1", "satellite:2", f"cell:{CELL}":
        run.add_fault(node, 2000, None, "cut", peers)
    run.add_event(BEST_EFFORT_USER, 3000, "request")
    run.assert_counters("unanswered_request", is_broken=excess, exemption="no_replica_path")


@pytest.mark.parametrize(
    "column, limit, access_node", [("first_unit", 9990, 0), ("beam", 15, 0), ("beam", 0, CELL)]
)
def test_unit_that_does_not_exist(run, excess, column, limit, access_node):
    run.add_link(BEST_EFFORT_USER, CELL)
    run.best_effort_grant.update({column: limit + excess, "access_node": access_node})
    run.assert_counters("overcommit", is_broken=excess)


def test_grant_to_a_refused_user(run):
    run.add_exchange(NEW_USER, 0, 200, "refused", reason="no_capacity")
    run.add_link(NEW_USER, 1)
    run.add_grant(NEW_USER, 5, access_node=1, end_epoch=10)
    run.assert_counters("overcommit")


def test_fourth_link(run, excess):
    run.links[1]["end_ms"] = 5000 + excess
    run.add_link(MINIMUM_USER, 2)
    run.add_link(MINIMUM_USER, CELL, start_ms=5000)
    run.assert_counters("link_limit", is_broken=excess)


def test_grant_that_outlasts_its_link(run, excess):
    run.links[2 * BEST_EFFORT_USER]["end_ms"] = 5000
    run.best_effort_grant["end_epoch"] = 50 + excess
    run.assert_counters("link_limit", is_broken=excess)


def test_empty_link_neither_hides_nor_replaces_the_link_of_a_grant(run, excess):
    for end_ms in ([] if excess else [None]) + [1000]:
        run.add_link(BEST_EFFORT_USER, 2, start_ms=1000)
        run.links[-1]["end_ms"] = end_ms
    run.add_grant(BEST_EFFORT_USER, 10, access_node=2)
    run.assert_counters("link_limit", is_broken=excess)


def test_disagreements_are_found_in_both_directions(run):
    run.add_plan(2000, term=1)
    report = {
        "violations": {"stale_term": 0, "double_grant": 2, "link_limit": 0},
        "min_rate_user_epochs": {"total": 198, "lost": 3, "uncovered": 0},
        "min_rate_availability": 1,
        "worst_tile_availability": 0.5,
        "service_availability": 1,
    }
    assert find_disagreements(run.check_promises(), report) == [
        "stale_term: found 1, report.json has 0",
        "double_grant: found 0, report.json has 2",
        "lost_epochs: found 0, report.json has 3",
        "worst_tile_availability: found 1.0, report.json has 0.5",
    ]


def test_user_ranges_include_every_customer_host():
    users = [0, 1, 2, 1_000_002, 1_000_003]
    assert list_user_ranges(users) == [range(3), range(1_000_002, 1_000_004)]
    assert list_user_ranges(users, [range(1, 10)]) == [range(1, 3)]
    assert list_user_ranges(users, [range(5, 10)]) == []


@pytest.mark.parametrize("reason", ["commit_timeout", "no_capacity"])
def test_refusal_after_a_release_decides_no_earlier_request(run, reason):
    run.add_event(NEW_USER, 1000, "request")
    run.add_event(NEW_USER, 3000, "refused", reason=reason)
    run.add_grant(NEW_USER, 35, first_unit=9000, end_epoch=40, adopted=0)
    run.add_event(NEW_USER, 4000, "released", sequence=2)
    run.add_event(NEW_USER, 5000, "request", sequence=3)
    run.add_event(NEW_USER, 6000, "refused", sequence=3, reason="no_capacity")
    run.assert_counters("overcommit", is_broken=reason == "no_capacity")


def test_answer_to_a_later_request_ends_the_wait_of_a_replaced_one(run, excess):
    run.add_event(NEW_USER, 1000, "request")
    run.add_exchange(NEW_USER, 2000, 6000 + 100 * excess, "refused", sequence=1030,
                     reason="no_capacity")
    run.assert_counters("unanswered_request", is_broken=excess)
