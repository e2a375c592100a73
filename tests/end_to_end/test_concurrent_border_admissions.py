"""Simultaneous requests on both sides of a border get the capacity of one region."""

from border_bursts import count_admissions


def test_two_regions_admit_no_more_than_one(program, tmp_path):
    single_region_count = count_admissions(program, tmp_path, 300)
    assert 0 < single_region_count < 300
    two_region_count = count_admissions(program, tmp_path, 150)
    assert 0.98 * single_region_count <= two_region_count <= 1.05 * single_region_count
