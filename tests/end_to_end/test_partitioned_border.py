"""Leaders that are cut off from each other exchange the border lock through access nodes."""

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
