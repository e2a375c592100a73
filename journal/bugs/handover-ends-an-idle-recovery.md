# An idle customer that moved just before a takeover got no grant

**Found by** the project's registry search, as `slow_restore` (seed 7000090 of `FailedMachines*`).

**Cause.** A move dropped a link of an idle user, which is then owed one working grant within 2 s. Its instance was superseded about 50 ms later. The successor starts without links, so it saw no drop, and took only standby links.

**Fix.** A successor starts a recovery for each admitted customer whose row enters another tile or cell between 2.5 s before and 2.5 s after the takeover. A first version covered only the time before. It missed the moves that reach the successor while the previous instance still holds the links.

**Test.** `HandoverRestoreTest`.

**What remains.** The row shows no other cause of a drop, such as a satellite's failure just before the takeover. Recovering all idle customers would cover that, but adds a storm of up to 50,000 users to each takeover, and was not measured.
