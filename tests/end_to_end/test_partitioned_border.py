"""Leaders that are cut off from each other admit no more than one region does."""

from border_bursts import count_admissions

CUT = """
[[faults]]
at_s = 0.5
action = "cut"
target = "controller:0.*"
peer = "controller:1.*"
duration_s = 4
"""


def test_partitioned_regions_admit_no_more_than_one(program, tmp_path):
    single_region_count = count_admissions(program, tmp_path, 300)
    two_region_count = count_admissions(program, tmp_path, 150, CUT)
    assert two_region_count <= 1.05 * single_region_count, (single_region_count, two_region_count)


def test_partitioned_regions_each_take_half_of_the_room_for_best_effort(program, tmp_path):
    single_region_count = count_admissions(program, tmp_path, 300, is_best_effort=True)
    assert 0 < single_region_count < 300
    lasting_cut = CUT.replace("duration_s = 4", "")
    two_region_count = count_admissions(program, tmp_path, 150, lasting_cut, is_best_effort=True)
    assert 0.5 * single_region_count <= two_region_count <= single_region_count
