"""Priorities and changes of terms, in planted histories and in a simulation."""

import pytest

from .planted_run import END_EPOCH, MIN_RATE_BPS, MINIMUM_USER, PlantedRun


def change_minimum(run, min_rate_bps, **values):
    run.add_exchange(
        MINIMUM_USER, 4800, 5000, "admitted", sequence=2, min_rate_bps=min_rate_bps, **values
    )


@pytest.mark.parametrize("priority", [0, 1])
def test_higher_priority_must_not_wait_beside_a_lower_one(priority):
    run = PlantedRun()
    for row in run.admissions:
        row["priority"] = priority
    run.keep_one_satellite()
    run.add_second_minimum(100, 9000, END_EPOCH, start_epoch=2)
    run.grants.remove(run.minimum_grant)
    run.add_event(MINIMUM_USER, 200, "suspended")
    run.assert_counters("unserved_minimum", is_broken=priority > 0)


@pytest.mark.parametrize("factor", [0.5, 2])
def test_changed_minimum_must_be_served(factor):
    run = PlantedRun()
    change_minimum(run, int(factor * MIN_RATE_BPS))
    run.assert_counters("unserved_minimum", is_broken=factor > 1)


@pytest.mark.parametrize("gap_epochs", [0, 1])
def test_change_must_have_no_gap(gap_epochs):
    run = PlantedRun()
    change_minimum(run, MIN_RATE_BPS // 2)
    run.minimum_grant["end_epoch"] = 51
    run.add_grant(MINIMUM_USER, 51 + gap_epochs, unit_count=2000)
    run.assert_counters("displaced_minimum", is_broken=gap_epochs > 0)


@pytest.mark.parametrize("kept_rate_bps", [MIN_RATE_BPS, MIN_RATE_BPS - 1])
def test_refused_change_must_keep_the_minimum(kept_rate_bps):
    run = PlantedRun()
    change_minimum(run, 2 * MIN_RATE_BPS)
    run.admissions[-1] |= dict(min_rate_bps=kept_rate_bps, change_refusal="no_capacity")
    run.assert_counters("lost_admission", is_broken=kept_rate_bps < MIN_RATE_BPS)


def test_both_checkers_agree_on_a_simulation(check_simulation):
    report, history = check_simulation("service_classes.toml")
    assert report["populations"]["basic"]["accepted_changes"] > 100
    assert report["populations"]["premium"]["refused_changes"] > 0
    low, middle, high = (report["priorities"][key]["min_rate_availability"] for key in "023")
    assert low < middle <= high
