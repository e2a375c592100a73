# `wait_for_answers` timed out on a fleet with many refused terminals

**Found by** an independent model tester. With about 3,000 refused terminals and no fault, every call raised `TimeoutError`, although all had their answers for 25 s.

**Cause.** A refused terminal is `requesting` during each repeat. The client waited for one user after another, and new repeats kept starting ahead of it.
The missing invariant is that the set of awaited users only shrinks.

**Fix.** The client lists a page of unanswered users, and waits only for those before it reads the next page.

**Cost.** Each poll reads a page instead of one terminal.

**Test.** `test_client_waits.py`.
