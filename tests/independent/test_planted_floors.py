"""Plants violations of the rules for floors, claims and leases, and the cases that excuse them."""

import pytest

from . import check
from .planted_run import BEST_EFFORT_USER, CELL, END_EPOCH, MINIMUM_USER, NEW_USER, UNIT_RATE_BPS


def revoke_minimum(run, epoch_count):
    """The user loses satellite 0 in epoch 50, and gets satellite 1 after `epoch_count` epochs."""
    run.displace_minimum(epoch_count, access_node=1)
    run.add_grant(MINIMUM_USER, 50, unit_count=0)


def test_gap_in_a_handover(run, excess):
    revoke_minimum(run, excess)
    run.assert_counters("displaced_minimum", is_broken=excess)


@pytest.mark.parametrize(
    "name, value, exemption",
    [("has_radio_loss", True, "delayed_map"), ("is_simulated", False, "cpu_late_map")],
)
def test_late_map_excuses_no_revocation(run, name, value, exemption):
    run.displace_minimum(1)
    run.assert_counters("displaced_minimum")
    setattr(run.parameters, name, value)
    run.assert_counters(is_broken=False, exemption=exemption)
    run.add_grant(MINIMUM_USER, 50, unit_count=0)
    run.assert_counters("displaced_minimum")


def test_map_that_a_pause_delayed(run, excess):
    run.displace_minimum(1)
    run.add_fault("satellite:0", 3900, 4001 - excess, "pause")
    run.assert_counters("displaced_minimum", is_broken=excess, exemption="delayed_map")


@pytest.mark.parametrize(
    "kill_ms, unit_count, start_epoch, is_broken",
    [
        (4500, 4000, 2, False),
        (4500, 3999, 2, True),
        (3900, 4000, 2, True),
        (4600, 4000, 47, False),
        (4500, 4000, 47, True),
    ],
    ids=["recent", "too_small", "too_old", "undetected", "lost_restore"],
)
def test_failed_replacement(run, kill_ms, unit_count, start_epoch, is_broken):
    revoke_minimum(run, 1)
    run.minimum_grant["start_epoch"] = start_epoch
    run.add_link(MINIMUM_USER, 2)
    run.add_grant(MINIMUM_USER, 2, unit_count, access_node=2, end_epoch=48)
    run.add_fault("satellite:2", kill_ms)
    run.assert_counters("displaced_minimum", is_broken=is_broken, exemption="failed_replacement")


@pytest.mark.parametrize(
    "priority, notice_ms, unit_count, counters",
    [
        (1, 5099, 6001, []),
        (1, 5100, 6001, ["displaced_minimum"]),
        (1, 5099, 6000, ["displaced_minimum"]),
        (0, 5099, 6000, ["displaced_minimum"]),
        (0, 5099, 6001, ["displaced_minimum", "overcommit"]),
    ],
)
def test_preemption_needs_a_notice_and_a_beam_of_higher_ranks(
    run, priority, notice_ms, unit_count, counters
):
    revoke_minimum(run, 1)
    run.add_event(MINIMUM_USER, notice_ms, "suspended")
    run.add_second_minimum(4900, unit_count, END_EPOCH, priority=priority)
    run.assert_counters(*counters, is_broken=bool(counters), exemption="preemption")


def test_preemption_of_a_copy_that_carries_the_minimum(run, excess):
    revoke_minimum(run, 1)
    run.minimum_grant["origin"] = "protection"
    run.add_event(MINIMUM_USER, 5000, "suspended")
    run.add_second_minimum(4900, 6001 - excess, END_EPOCH, priority=1)
    run.assert_counters("displaced_minimum", is_broken=excess, exemption="preemption")


def test_preemption_of_a_redundant_copy_excuses_no_other_loss(run):
    revoke_minimum(run, 1)
    run.minimum_grant["origin"] = "protection"
    run.add_grant(MINIMUM_USER, 2, 4000, access_node=1, end_epoch=50)
    run.add_event(MINIMUM_USER, 5000, "suspended")
    run.add_second_minimum(4900, 6001, END_EPOCH, priority=1)
    run.assert_counters("displaced_minimum")


@pytest.mark.parametrize("is_lowered", [False, True])
def test_restated_admission_epoch_restores_no_rank(run, is_lowered):
    revoke_minimum(run, 1)
    run.admissions[1]["admission_epoch"] = 2
    run.add_event(MINIMUM_USER, 5000, "suspended")
    run.add_second_minimum(300, 6001, END_EPOCH)
    if is_lowered:
        run.move_user(MINIMUM_USER, 4000)
        run.lower_rank(MINIMUM_USER, 4000)
    run.admissions.append(run.admissions[1] | dict(time_ms=4200))
    assert ("displaced_minimum" in run.check_promises().count_violations()) != is_lowered


@pytest.mark.parametrize("is_split", [False, True])
def test_split_of_a_region_is_no_arrival(run, is_split):
    revoke_minimum(run, 1)
    run.add_event(MINIMUM_USER, 5000, "suspended")
    run.add_second_minimum(100, 6001, END_EPOCH)
    run.add_link(NEW_USER, 2)
    run.add_grant(NEW_USER, 2, 6001, access_node=2, end_epoch=50)
    run.move_user(NEW_USER, 4000)
    if is_split:
        run.tiles[-1]["tile"] = run.tiles[NEW_USER]["tile"]
    run.assert_counters("overcommit", is_broken=not is_split, exemption="preemption")


@pytest.mark.parametrize("is_split", [False, True])
def test_split_of_a_region_lowers_no_rank(run, is_split):
    run.move_user(MINIMUM_USER, 4000)
    run.lower_rank(MINIMUM_USER, 4000)
    if is_split:
        run.tiles[-1]["tile"] = run.tiles[MINIMUM_USER]["tile"]
    run.assert_counters("invalid_answer", is_broken=is_split)


def test_replacement_that_fails_before_it_first_works(run, excess):
    revoke_minimum(run, 1)
    run.add_link(MINIMUM_USER, 2)
    run.add_grant(MINIMUM_USER, 2, 4000, access_node=2, end_epoch=48)
    run.add_fault("satellite:2", 4600 - excess)
    run.coverage[2]["start_ms"] = 4600
    run.assert_counters("displaced_minimum", is_broken=excess, exemption="failed_replacement")
    run.coverage[2]["unit_rate_bps"] -= 1
    run.assert_counters("displaced_minimum")


@pytest.fixture
def unobserved_run(run):
    """Only satellite 0 records that `NEW_USER`, of a higher rank, preempts in epoch 50."""
    revoke_minimum(run, 1)
    run.add_event(MINIMUM_USER, 5000, "suspended")
    run.add_second_minimum(100, 6001, END_EPOCH, start_epoch=2)
    run.links[-1]["access_node"] = run.grants[-1]["access_node"] = 2
    run.add_floor(NEW_USER, 50, 6001)
    run.parameters.users_per_host = 1
    return run


def assert_unobserved_preemption(run, is_broken):
    run.assert_counters("displaced_minimum", is_broken=is_broken, exemption="unobserved_preemption")


@pytest.mark.parametrize(
    "host, start_ms, end_ms, is_broken",
    [
        (NEW_USER, 3100, None, False),
        (NEW_USER, 3099, None, True),
        (NEW_USER, 3900, 4100, False),
        (NEW_USER, 3900, 4099, True),
        (BEST_EFFORT_USER, 4900, None, True),
    ],
)
def test_host_fault_hides_floors(unobserved_run, host, start_ms, end_ms, is_broken):
    unobserved_run.add_fault(f"terminal_host:{host}", start_ms, end_ms)
    assert_unobserved_preemption(unobserved_run, is_broken)


@pytest.mark.parametrize(
    "node, end_ms, is_broken", [(0, 4100, False), (0, 4099, True), (1, 4100, True)]
)
def test_end_of_a_link_hides_the_floor_of_its_node(unobserved_run, node, end_ms, is_broken):
    unobserved_run.add_link(NEW_USER, node)
    unobserved_run.links[-1].update(end_ms=end_ms, end_reason="link_limit")
    assert_unobserved_preemption(unobserved_run, is_broken)


def test_radio_loss_hides_a_floor_only_near_a_recorded_grant(unobserved_run, excess):
    unobserved_run.parameters.has_radio_loss = True
    unobserved_run.add_grant(NEW_USER, 30, first_unit=5000, end_epoch=41 - excess, adopted=0)
    assert_unobserved_preemption(unobserved_run, excess)


def test_unobserved_floor_counts_for_one_second_after_its_release(unobserved_run, excess):
    unobserved_run.add_fault(f"terminal_host:{NEW_USER}", 4900)
    unobserved_run.add_event(NEW_USER, 4100 - excess, "released", sequence=2)
    unobserved_run.grants[-1]["end_epoch"] = 41
    assert_unobserved_preemption(unobserved_run, excess)


def test_unobserved_floor_counts_up_to_the_minimum(unobserved_run):
    unobserved_run.add_fault(f"terminal_host:{NEW_USER}", 4900)
    unobserved_run.floors[-1]["rate_bps"] *= 2
    assert_unobserved_preemption(unobserved_run, is_broken=True)


def test_unobserved_floor_must_fit_beside_the_recorded_ones(unobserved_run, excess):
    unobserved_run.add_fault(f"terminal_host:{NEW_USER}", 4900)
    unobserved_run.add_third_minimum(3999 + excess, admission_epoch=3)
    assert_unobserved_preemption(unobserved_run, excess)


def test_discarded_floor_fills_a_beam(unobserved_run, excess):
    unobserved_run.add_grant(NEW_USER, 50, 6001 - excess, end_epoch=51, adopted=0)
    unobserved_run.assert_counters("displaced_minimum", is_broken=excess, exemption="preemption")


@pytest.mark.parametrize("unit_count, counters", [(1, []), (2, ["overcommit"])])
def test_first_unit_of_a_later_arrival_is_no_overcommit(run, unit_count, counters):
    revoke_minimum(run, 1)
    run.add_second_minimum(4900, 2, end_epoch=51)
    run.grants[-1].update(unit_count=unit_count, rate_bps=unit_count * UNIT_RATE_BPS)
    run.add_event(NEW_USER, 5100, "released", sequence=2)
    run.add_third_minimum(6000, admission_epoch=3)
    run.assert_counters("displaced_minimum", *counters)


@pytest.mark.parametrize(
    "previous_units, remaining_units, is_broken",
    [(4000, 3997, False), (4000, 3998, True), (3999, 1, True)],
)
def test_overcommit_needs_units_that_the_minimum_could_use(
    run, previous_units, remaining_units, is_broken
):
    revoke_minimum(run, 1)
    run.minimum_grant.update(unit_count=2, rate_bps=2 * UNIT_RATE_BPS)
    run.add_grant(MINIMUM_USER, 2, previous_units, access_node=1, end_epoch=50)
    run.add_grant(MINIMUM_USER, 50, remaining_units, access_node=1, end_epoch=51)
    run.add_second_minimum(4900, 10_000, end_epoch=END_EPOCH)
    run.best_effort_grant.update(access_node=1)
    run.assert_counters("displaced_minimum", *["overcommit"] * is_broken)


def test_units_are_not_spare_in_a_map_that_preceded_their_release(run, excess):
    run.keep_one_satellite()
    run.interrupt_minimum(30)
    run.add_event(MINIMUM_USER, 5000, "suspended")
    run.add_second_minimum(3800, 6001, end_epoch=59, priority=1)
    run.add_event(NEW_USER, 5851 - excess, "released", sequence=2)
    run.assert_counters("unserved_minimum", is_broken=excess, exemption="release_after_map")


def test_later_arrival_that_already_used_the_beam_is_no_overcommit(run, excess):
    revoke_minimum(run, 1)
    run.add_second_minimum(4900, 10, END_EPOCH)
    run.add_third_minimum(6000, admission_epoch=3)
    if not excess:
        run.best_effort_grant["end_epoch"] = 50
        run.add_grant(BEST_EFFORT_USER, 50, 6001, first_unit=10, rate_bps=6000 * UNIT_RATE_BPS)
    run.assert_counters("displaced_minimum", *["overcommit"] * excess)


@pytest.mark.parametrize("enters_cell", [False, True])
def test_terminal_lowers_its_rank_only_within_two_seconds_of_a_move(run, excess, enters_cell):
    if enters_cell:
        run.coverage[CELL]["start_ms"] = 5000
    else:
        run.move_user(MINIMUM_USER, 5000)
    for time_ms in 3000 - excess, 7099 + excess:
        run.lower_rank(MINIMUM_USER, time_ms)
        run.admissions[-1]["reason"] = ""
        run.assert_counters("invalid_answer", is_broken=excess)
        run.admissions.pop()


@pytest.mark.parametrize("move_ms", [5000, 1000, None])
def test_customer_lowers_its_rank_only_if_a_move_ends_its_cell_coverage(run, move_ms):
    run.coverage[CELL]["end_ms"] = 5000
    if move_ms:
        run.external += [dict(time_ms=time_ms, user=MINIMUM_USER, lat_deg=lat_deg, lon_deg=0)
                         for time_ms, lat_deg in ((0, 0), (move_ms, 0.1))]
    run.lower_rank(MINIMUM_USER, 5000)
    run.assert_counters("invalid_answer", is_broken=move_ms != 5000)


def test_overcommit_by_a_late_first_grant(run):
    revoke_minimum(run, 1)
    run.coverage = [row for row in run.coverage if not row["access_node"] or row["user"] < NEW_USER]
    run.add_second_minimum(500, 6001, END_EPOCH)
    run.assert_counters("displaced_minimum", "overcommit")


def preempt_by_handover(run, admission_ms, start_epoch=50):
    """`NEW_USER` changes from satellite 2 to the revoked units in `start_epoch`."""
    revoke_minimum(run, 1)
    run.add_event(MINIMUM_USER, 5000, "suspended")
    run.add_second_minimum(admission_ms, 6001, END_EPOCH, start_epoch)
    run.add_link(NEW_USER, 2)
    run.add_grant(NEW_USER, 2, 6001, access_node=2, end_epoch=start_epoch)


def test_overcommit_by_a_higher_rank_that_moves_in(run, excess):
    preempt_by_handover(run, 100)
    if excess:
        run.move_user(NEW_USER, 4900)
    run.assert_counters("overcommit", is_broken=excess, exemption="preemption")


@pytest.mark.parametrize("distance_deg, is_broken", [(0.00089, False), (0.00091, True)])
def test_return_within_the_hysteresis_is_no_arrival(run, distance_deg, is_broken):
    preempt_by_handover(run, 100)
    run.admissions[1]["admission_epoch"] = 20
    run.move_user(NEW_USER, 1000)
    run.lower_rank(NEW_USER, 1000)
    run.tiles.append(run.tiles[NEW_USER] | dict(start_ms=4900, end_ms=run.tiles[-1]["end_ms"]))
    run.tiles[-2]["end_ms"] = 4900
    run.external += [dict(time_ms=time_ms, user=NEW_USER, lat_deg=lat_deg, lon_deg=0)
                     for time_ms, lat_deg in ((0, 1), (1000, 0), (4900, distance_deg))]
    run.assert_counters("overcommit", is_broken=is_broken, exemption="preemption")


@pytest.mark.parametrize("start_epoch", [50, 53])
def test_preemptor_keeps_its_rank_for_two_epochs(run, excess, start_epoch):
    preempt_by_handover(run, 100, start_epoch)
    run.move_user(NEW_USER, 4800)
    run.lower_rank(NEW_USER, (start_epoch - 1) * 100 - excess)
    run.assert_counters("overcommit", *["displaced_minimum"] * excess)


def test_second_acknowledgement_with_no_capacity_must_lower_the_rank(run, excess):
    run.add_second_minimum(4900, 10, END_EPOCH, admission_epoch=49 + excess)
    run.grants[-1]["first_unit"] = 4000
    run.move_user(NEW_USER, 5000)
    run.lower_rank(NEW_USER, 5000)
    run.assert_counters("invalid_answer", is_broken=excess)


def test_displaced_user_has_the_last_rank_before_its_first_lost_epoch(run, excess):
    preempt_by_handover(run, 200)
    run.move_user(MINIMUM_USER, 4800)
    run.lower_rank(MINIMUM_USER, 4999 + excess)
    run.assert_counters("displaced_minimum", is_broken=excess, exemption="preemption")


@pytest.mark.parametrize(
    "start_epoch, unit_count, counters",
    [(50, 6001, []), (51, 6001, ["overcommit"]), (50, 6000, ["overcommit", "displaced_minimum"])],
)
def test_earlier_arrival_must_fill_the_beam_in_the_first_lost_epoch(
    run, start_epoch, unit_count, counters
):
    revoke_minimum(run, 1)
    run.add_event(MINIMUM_USER, 5000, "suspended")
    run.add_second_minimum(4900, 6001, END_EPOCH, start_epoch=53)
    earlier_user = BEST_EFFORT_USER
    for row in run.admissions:
        if row["user"] == earlier_user:
            row.update(min_rate_bps=unit_count * UNIT_RATE_BPS, admission_epoch=1)
    run.grants.remove(run.best_effort_grant)
    run.add_link(earlier_user, 2)
    run.add_grant(earlier_user, 2, unit_count, access_node=2)
    run.add_grant(earlier_user, start_epoch, unit_count, end_epoch=53)
    run.assert_counters(*counters, is_broken=bool(counters), exemption="preemption")


def test_overcommit_in_a_fade(run, excess):
    run.keep_one_satellite()
    run.interrupt_minimum(20 + excess)
    run.add_event(MINIMUM_USER, 5000, "suspended")
    run.add_second_minimum(4900, 6001, end_epoch=70)
    run.add_event(NEW_USER, 6950, "released", sequence=2)
    run.assert_counters("overcommit", "unserved_minimum", is_broken=excess)


@pytest.mark.parametrize(
    "second_gap, has_new_fade, is_broken",
    [((95, 101), False, False), ((94, 100), False, True), ((94, 100), True, False)],
)
def test_gaps_add_up_within_five_seconds(run, second_gap, has_new_fade, is_broken):
    run.parameters.has_radio_loss = True
    run.displace_minimum(15, end_epoch=second_gap[0])
    run.add_grant(MINIMUM_USER, second_gap[1], 4000)
    if has_new_fade:
        run.add_fade(second_gap[0])
    run.assert_counters("unserved_minimum", is_broken=is_broken, exemption="delayed_map")


@pytest.mark.parametrize("priority, is_broken", [(0, True), (1, False)])
def test_lower_rank_passes_a_waiting_user(run, priority, is_broken):
    run.keep_one_satellite()
    run.interrupt_minimum(END_EPOCH)
    run.add_event(MINIMUM_USER, 5000, "suspended")
    run.add_second_minimum(5900, 6001, END_EPOCH, start_epoch=60, priority=priority)
    run.assert_counters("unserved_minimum", is_broken=is_broken)


def test_rank_at_the_acquisition_decides_whether_a_waiter_is_passed(run, excess):
    """Both users move, so `NEW_USER` has the higher rank only between the two moves."""
    run.keep_one_satellite()
    run.interrupt_minimum(END_EPOCH)
    run.add_event(MINIMUM_USER, 5000, "suspended")
    run.add_second_minimum(5900, 6001, END_EPOCH, start_epoch=61)
    for user, time_ms in (MINIMUM_USER, 6099 + excess), (NEW_USER, 9000):
        run.move_user(user, time_ms)
        run.lower_rank(user, time_ms)
    run.assert_counters("unserved_minimum", is_broken=excess)


def test_release_frees_no_unit_of_its_own_epoch(run, excess):
    run.keep_one_satellite()
    run.interrupt_minimum(50)
    run.add_event(MINIMUM_USER, 5000, "suspended")
    run.add_second_minimum(4900, 6001, end_epoch=80, priority=1)
    run.add_event(NEW_USER, 7901 - excess, "released", sequence=2)
    run.assert_counters(is_broken=False, exemption="release_after_map" if excess else None)
    run.admissions[-1]["time_ms"] = 7850
    run.assert_counters("unserved_minimum")


def test_handover_under_the_previous_rank_is_no_arrival(run, excess):
    preempt_by_handover(run, 100)
    run.move_user(NEW_USER, 6800)
    run.lower_rank(NEW_USER, 4900 - excess)
    run.assert_counters("overcommit", "displaced_minimum", is_broken=excess, exemption="preemption")


@pytest.mark.parametrize("admission_ms, start_epoch", [(6500, 75), (6500, 76), (7200, 75)])
def test_unit_that_was_not_just_freed_is_spare_although_a_waiter_gets_it(
    run, admission_ms, start_epoch
):
    run.keep_one_satellite()
    run.parameters.has_radio_loss = True
    run.minimum_grant["end_epoch"] = 50
    run.add_event(MINIMUM_USER, 5000, "suspended")
    run.add_second_minimum(admission_ms, 6001, END_EPOCH, start_epoch, priority=1)
    run.assert_counters("unserved_minimum")


def test_freed_unit_is_needed_only_shortly_before_a_waiter_gets_it(run, excess):
    run.keep_one_satellite()
    run.parameters.has_radio_loss = True
    run.interrupt_minimum(39)
    run.add_event(MINIMUM_USER, 5000, "suspended")
    run.add_second_minimum(4900, 6001, end_epoch=60, priority=1)
    run.add_fade(60)
    run.add_grant(NEW_USER, 66 + excess, 6001, end_epoch=70)
    run.add_event(NEW_USER, 6950, "released", sequence=2)
    run.assert_counters("unserved_minimum", is_broken=excess, exemption="delayed_map")


@pytest.mark.parametrize("has_restarted", [False, True])
def test_isolated_node_is_exempt_only_without_a_term(run, has_restarted):
    run.keep_one_satellite()
    run.interrupt_minimum(30)
    run.isolate_node(0, 3000)
    if has_restarted:
        run.add_fault("satellite:0", 4000, 4100)
    run.assert_counters("unserved_minimum", is_broken=not has_restarted, exemption="no_term")


@pytest.mark.parametrize(
    "user, exemption", [(NEW_USER, "no_valid_token"), (BEST_EFFORT_USER, "no_replica_path")]
)
def test_request_at_an_isolated_node_is_exempt_only_until_it_reconnects(run, user, exemption):
    run.keep_one_satellite()
    run.isolate_node(0, 3000)
    run.add_event(user, 4000, "request")
    run.assert_counters(is_broken=False, exemption=exemption)
    run.faults[-1]["end_ms"] = 6000
    run.assert_counters("unanswered_request")


@pytest.fixture
def idle_run(run):
    """The best-effort user has no grant after 1 s, and no demand before 6.5 s."""
    run.best_effort_grant["end_epoch"] = 10
    run.demand[0]["time_ms"] = 6501
    return run


@pytest.mark.parametrize("action, limit_ms", [("pause", 200), ("cut", 300)])
def test_short_interruption_of_an_idle_user(idle_run, excess, action, limit_ms):
    idle_run.add_fault("satellite:1", 5000, 5000 + limit_ms + excess, action)
    idle_run.assert_counters("slow_restore", is_broken=excess, exemption="idle_short_interruption")


def test_user_with_demand_is_not_idle(idle_run):
    idle_run.add_fault("satellite:1", 5000, 5200, "pause")
    idle_run.demand[0]["time_ms"] = 6499
    idle_run.assert_counters("slow_restore")


def test_removed_link_of_an_idle_user(idle_run, excess):
    idle_run.add_fault("satellite:1", 5000)
    idle_run.links[2 * BEST_EFFORT_USER + 1].update(end_ms=5300 + excess, end_reason="removed")
    idle_run.assert_counters("slow_restore", is_broken=excess, exemption="idle_link_removed")


@pytest.fixture(params=["released", "refused"])
def leaking_run(run, request):
    """A user is released or refused at 5 s. Its last grant is announced until the end."""
    run.add_exchange(NEW_USER, 4000, 5000, request.param, reason="commit_timeout")
    run.add_grant(NEW_USER, 90, access_node=1, adopted=0)
    return run


def test_leaked_lease(leaking_run, excess):
    leaking_run.grants[-1]["end_epoch"] = 100 + excess
    leaking_run.assert_counters("leaked_lease", is_broken=excess)


def test_renewal_past_the_end_of_the_run_shows_a_leak(leaking_run):
    leaking_run.grants[-1].update(start_epoch=END_EPOCH, end_epoch=END_EPOCH + 1)
    leaking_run.assert_counters("leaked_lease")


def test_lease_leaks_only_with_a_path_to_the_quorum(leaking_run, excess):
    leaking_run.isolate_node(1, 4000, 15_000 - 100 * excess)
    leaking_run.assert_counters("leaked_lease", is_broken=excess)


def test_grant_after_a_new_request_is_no_leak(leaking_run):
    leaking_run.add_exchange(NEW_USER, 8000, 8200, "admitted", sequence=2)
    leaking_run.add_link(NEW_USER, 1)
    leaking_run.assert_counters()


def test_claim_that_no_plan_adopts(run, excess):
    for start_epoch, end_epoch in (50, 60), (60, 70 + excess):
        values = dict(access_node=1, end_epoch=end_epoch, origin="restore")
        run.add_grant(BEST_EFFORT_USER, start_epoch, **values)
    run.assert_counters("unadopted_claim", is_broken=excess)
    run.isolate_node(1, 4000, 5100)
    run.assert_counters()


def test_availabilities(run, monkeypatch):
    monkeypatch.setattr(check, "MIN_TILE_EPOCHS", 100)
    run.add_second_minimum(5000, 10, END_EPOCH)
    for row in run.coverage[4 * NEW_USER:]:
        row["end_ms"] = 15_000
    run.interrupt_minimum(10)
    assert run.check_promises().compute_availabilities() == {
        "min_rate_availability": 1 - 10 / 298,
        "worst_tile_availability": 1 - 10 / 198,
        "service_availability": 1 - 60 / 348,
    }


@pytest.mark.parametrize("needs_election", [False, True])
def test_slow_disks_excuse_a_leak_only_after_the_failure_of_a_replica(leaking_run, needs_election):
    for rank in range(5):
        leaking_run.add_fault(f"controller:0.{rank}", 1000, None, "slow_disk", sync_ms=6000)
    if needs_election:
        leaking_run.add_fault("controller:0.0", 2000)
    leaking_run.assert_counters("leaked_lease", is_broken=not needs_election)


@pytest.mark.parametrize("is_killed", [False, True])
def test_arrival_does_not_displace_a_grant_that_a_restart_ended(run, is_killed):
    run.parameters.has_radio_loss = True
    run.displace_minimum(1, access_node=1)
    run.add_second_minimum(4900, 6001, END_EPOCH)
    if is_killed:
        run.add_fault("satellite:0", 4736, 4859)
    run.assert_counters("overcommit", is_broken=not is_killed, exemption="delayed_map")


@pytest.mark.parametrize("other_start_epoch, is_spare", [(48, True), (40, False), (51, False)])
def test_units_of_a_second_concurrent_claim_are_spare(run, other_start_epoch, is_spare):
    run.coverage = [row for row in run.coverage
                    if not row["access_node"] or row["user"] == NEW_USER]
    run.interrupt_minimum(30)
    run.add_event(MINIMUM_USER, 5000, "suspended")
    run.add_second_minimum(3900, 6001, end_epoch=80, priority=1)
    run.add_link(NEW_USER, 1)
    run.add_grant(NEW_USER, other_start_epoch, 6001, access_node=1)
    assert ("unserved_minimum" in run.check_promises().count_violations()) == is_spare


def test_grant_that_ended_at_the_acknowledgement_is_no_first_grant(run, excess):
    revoke_minimum(run, 1)
    run.add_second_minimum(3950, 6001, END_EPOCH)
    run.add_link(NEW_USER, 2)
    run.add_grant(NEW_USER, 39, 6001, access_node=2, end_epoch=41 - excess)
    assert ("overcommit" in run.check_promises().count_violations()) == excess


def test_best_effort_has_no_rank_to_lower(run):
    run.lower_rank(BEST_EFFORT_USER, 5000)
    run.assert_counters(is_broken=False)


@pytest.mark.parametrize("is_served", [False, True])
def test_user_that_returns_to_its_beam_on_fewer_units_has_lost_none(run, is_served):
    run.coverage[0]["unit_rate_bps"] *= 2
    run.displace_minimum(1, rate_bps=(4000 if is_served else 3999) * UNIT_RATE_BPS)
    run.grants[-1].update(first_unit=7000, unit_count=2000)
    run.add_grant(MINIMUM_USER, 50, unit_count=0)
    run.add_second_minimum(4900, 7000, END_EPOCH, start_epoch=52)
    assert ("overcommit" in run.check_promises().count_violations()) != is_served


def test_overtaken_acknowledgement_hides_no_increase(run):
    run.add_exchange(MINIMUM_USER, 1000, 1200, "admitted", sequence=2)
    run.admissions.append(run.admissions[1] | dict(time_ms=1300))
    run.add_exchange(MINIMUM_USER, 5000, 5200, "admitted", sequence=3, admission_epoch=50,
                     min_rate_bps=UNIT_RATE_BPS)
    assert "invalid_answer" not in run.check_promises().count_violations()
