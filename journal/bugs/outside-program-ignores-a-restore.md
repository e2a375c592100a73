# A running outside program stayed unserved after `restore`

**Found by** an independent model tester. A terminal that was released after the backup stayed suspended. After an undone `apply`, one had 0 bit/s while the API and the records showed it as served.

**Cause.** The program discarded an earlier network, and a terminal never returns to an earlier generation.

**Missing rule.** The program has its relay's state, also if that has gone back.

**Fix.** It collects all rows of a new relay before it applies any. If one is missing or earlier, or the network is, it replaces its terminals as at a restart, and keeps their demands. A takeover replaces nothing.

**Test.** `test_example_returns_to_the_state_of_a_backup`. An undone `apply` was only run by hand.
