"""A customer list is misread."""

import json

from expected_failure import assert_promise, mark_known_issue
from test_planning_agreement import RING, format_gateways
from test_planning_answers import format_population, query_scenario  # noqa: F401


@mark_known_issue("a short row's longitude and rate are read as its position", strict=True)
def test_row_without_a_latitude_gets_a_warning(query_scenario, tmp_path):  # noqa: F811
    (tmp_path / "users.csv").write_text(
        "name,lat,lon,min_rate_kbps\nA,0.1,1.1,100\nB,0.2,1.2,100\nC,1.3,100\n")
    result = query_scenario(
        "validate", RING + format_gateways() + '[[populations]]\npath = "users.csv"\n')
    assert_promise(any("users.csv" in warning for warning in result["warnings"]),
                   json.dumps([result["populations"], result["warnings"]]))
