# `check` reported violations before a machine's crash, and called an intact history damaged

**Found by** an independent model tester. `status` had shown all minimums served in the period of the reported `unserved_minimum`.

**Causes.** The access nodes of a machine counted as killed from the start of its lost segment, so their recorded grants did not work.
And a window used the first machine's scenario, although another machine's segment outlasted it and had the replicas of a later split.

**Missing invariants.** A lack of history overrides no recorded evidence. A window's scenario describes all of its segments.

**Fix.** Such an access node runs while any terminal holds a link to it, until the last map before a timeout. A window uses its newest scenario.

**Tests.** `PartialHistoryTest.AccessNodeWithoutHistoryRunsWhileItHasLinks` and `OutageOnAnAccessNodeWithoutHistoryIsAViolation`,
`test_access_nodes_of_a_crashed_machine_count_until_the_crash`, `test_check_reads_history_after_restart_and_split`.
