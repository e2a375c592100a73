# A passing read error of the newer terminal log lost confirmed terminals

**Found by** an independent model tester, as a regression of [the fix for unreadable logs](bug-unreadable-log-stops-its-node.md). Terminals were confirmed while no controller ran, the other copy was old, and the newer one returned `EIO` for 6 s during `up`. 6 of 10 were lost.

**Cause.** An unreadable copy counted as missing.

**Fix.** A host does not start while an unreadable copy is longer than the readable one.

**Limit.** A compaction can have shortened the newer copy. It then counts as missing, and is kept as `NAME.unreadable`.

**Test.** `test_host_needs_an_unreadable_log_only_if_it_is_longer`.
