# `wait_until` timed out although its predicate was true

**Found by** an independent model tester, with a predicate on the position of a ship that kept its links.

**Cause.** The client read only `/grants`, which has no event for a position, a rate or the time.

**Fix.** It also reads the state at each heartbeat of that stream, which costs an idle waiter two requests per second.

**Test.** `test_wait_until_notices_a_move_that_changes_no_link`.
