"""Simultaneous best-effort requests on both sides of a region's border."""

from border_bursts import count_admissions
from expected_failure import assert_promise, mark_known_issue
from test_best_effort_shares import OPTIONS


@mark_known_issue("two regions admit more best-effort users than one; timing can hide it")
def test_two_regions_admit_no_more_than_one(program, tmp_path):
    single_region_count = count_admissions(program, tmp_path, 300, **OPTIONS)
    two_region_count = count_admissions(program, tmp_path, 150, **OPTIONS)
    assert_promise(two_region_count <= single_region_count, (two_region_count, single_region_count))
