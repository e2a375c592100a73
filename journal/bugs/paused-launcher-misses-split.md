# A split took effect without the nodes of a paused launcher

Found by an independent model tester. With `--bundle-bytes 0`, the launcher of the access nodes was paused for 25 s. A split then transferred half of the
users to a region that their nodes did not know.

**Cause.** A launcher that was silent for 3 s counted as a stopped machine. That holds only if it forwards its nodes' datagrams.

**Missing invariant.** A region becomes active only when every machine whose nodes can still serve has applied the split.

**Fix.** Launchers tell each other whether they forward. A machine that does not must answer before a split starts, and confirm it before the
activation, unless it is retired.

**Cost.** Without bundles, a split waits for a stopped machine too.

**Limit.** A launcher whose main thread alone hangs, or which is cut off only from the other launchers, still counts as stopped if it has bundles.
Telling that apart needs reports from nodes about their peers. This was read from the code, and not reproduced.

**Test.** `test_split_waits_for_the_nodes_of_a_paused_launcher`.
