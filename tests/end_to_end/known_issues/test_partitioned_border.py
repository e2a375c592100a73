"""Leaders that cannot reach each other decide with each other's last known loads."""

from border_bursts import count_admissions
from expected_failure import assert_promise, mark_known_issue

CUT = """
[[faults]]
at_s = 0.5
action = "cut"
target = "controller:0.*"
peer = "controller:1.*"
duration_s = 4
"""


@mark_known_issue("leaders that are cut off from each other admit the same capacity", strict=True)
def test_partitioned_regions_admit_no_more_than_one(program, tmp_path):
    single_region_count = count_admissions(program, tmp_path, 300)
    two_region_count = count_admissions(program, tmp_path, 150, CUT)
    assert_promise(two_region_count <= 1.05 * single_region_count,
                   (single_region_count, two_region_count))
