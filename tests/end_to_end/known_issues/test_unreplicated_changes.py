"""Changes of terminals that their own region cannot store."""

from expected_failure import assert_promise, mark_known_issue, poll_condition
from fallback_cluster import start_with_silent_deletion, try_call


@mark_known_issue("a host shows older settings while the only region with newer ones is silent")
def test_deleted_terminal_is_not_shown_while_its_fallback_region_is_silent(program, tmp_path):
    with start_with_silent_deletion(program, tmp_path) as (cluster, user, _):
        terminal = cluster.connect_client().get_terminal(user)
        is_shown = poll_condition(lambda: try_call(terminal.get_state), 10)
        assert_promise(not is_shown, f"user {user} is shown")
