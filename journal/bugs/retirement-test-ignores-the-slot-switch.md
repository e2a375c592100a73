# A test of `apply --retire` failed now and then

**Found by** repeating the end-to-end tests after a failed CI run, whose output did not name the test. One of three repetitions failed here.

**How it showed.** `test_apply_replaces_all_access_nodes_and_moves_a_gateway` allowed no grant of a retired node beyond 90 epochs after `--epoch`: 50 of overlap and 40 for a lease.
With `--epoch` 272, the cell had a grant until 363.

**Cause.** Eight of the new satellites take the slot of an old one, so they [start at the next multiple of 64 epochs](replacement-in-the-same-slot-ends-service.md), 320.
The other retirements wait 5 s for them, until 370. The test predates that rule, and passed only if the cell's users left early enough. The runbook did not state the second wait.

**Fix.** The test requires each stored retirement to lie within the documented bounds, and allows the same 40 epochs after each node's own retirement. That is 2 epochs stricter for the eight satellites in this
run, and 48 later for the other nodes; in general, up to 63 later. A model reviewer accepted it with that correction. The runbook states the wait. `.ci/run` now ends with the lines that name its failures.

**Not done.** Dropping the second wait would retire nodes before their replacements start.
