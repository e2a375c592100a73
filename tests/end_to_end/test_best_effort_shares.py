"""Simultaneous best-effort requests on both sides of a border get the room of one region."""

from border_bursts import count_admissions


def test_regions_share_the_room_for_best_effort(program, tmp_path):
    single_region_count = count_admissions(program, tmp_path, 300, is_best_effort=True)
    assert 0 < single_region_count < 300
    two_region_count = count_admissions(program, tmp_path, 150, is_best_effort=True)
    assert 0.98 * single_region_count <= two_region_count <= 1.05 * single_region_count
