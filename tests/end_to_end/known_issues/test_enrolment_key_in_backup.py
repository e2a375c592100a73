"""The registry stores the keys of outside hosts without encryption."""

import json

from expected_failure import assert_promise, mark_known_issue
from outside_program import find_free_address
from ring_cluster import start_ring


@mark_known_issue("an enrolment's key is in the registry's log", strict=True)
def test_backup_lacks_the_key_of_an_outside_host(program, tmp_path):
    enrolment_path = tmp_path / "enrolment.json"
    with start_ring(program, tmp_path) as (cluster, client):
        client.enrol_outside_host(find_free_address(), enrolment_path)
        cluster.run_command("backup", "--output", tmp_path / "backup")
    key = bytes.fromhex(json.loads(enrolment_path.read_text())["key"])
    paths = [path for path in (tmp_path / "backup").rglob("*")
             if path.is_file() and key in path.read_bytes()]
    assert_promise(not paths, paths)
