# A dashboard test sometimes waited 120 s in vain

**Found by** a run of the test suite: `test_killed_access_node_shows_in_the_beam_panel_and_as_a_restore` never saw "does not run".

**Cause.** A new page's beam panel follows an initial user. If that user was on the satellite that the test then chose, the option was already selected, so Selenium
clicked nothing and the panel kept following. After the kill it moved on with the user, as designed, sometimes before it had polled the dead node.
A loop of the test's steps that logged the panel showed this in 2 of 13 rounds: the selection changed from `main.18.4` to `main.18.3`. Both were the first round on a new cluster.

A first guess, that the restore was not counted, was wrong: 22 of 22 kills were counted.

**Missing invariant.** The test must have made a selection before it relies on one.

**Fix.** It selects another node first, so a change event always fires. Its assertions and timeout are unchanged. 12 of 12 rounds passed, which alone proves little; the event is what removes the race.
