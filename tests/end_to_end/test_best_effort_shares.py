"""Simultaneous best-effort requests on both sides of a border get the room of one region."""

from border_bursts import count_admissions

# One region refuses some users while the first town holds unused quota. They repeat within 20 s.
OPTIONS = {"is_best_effort": True, "duration_s": 45}


def test_regions_share_the_room_for_best_effort(program, tmp_path):
    single_region_count = count_admissions(program, tmp_path, 300, **OPTIONS)
    assert 0 < single_region_count < 300
    two_region_count = count_admissions(program, tmp_path, 150, **OPTIONS)
    assert 0.98 * single_region_count <= two_region_count <= 1.04 * single_region_count
