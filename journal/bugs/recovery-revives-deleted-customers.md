# `recover --registry` served deleted customers again

**Found by** an independent model tester. One of three machines was stopped, customers were deleted and released, and the registry then lost its logs. In 2 of 8 runs, six of them were served again after `recover`.

**Cause.** The leader [imported](../lost-rows.md) the rows of whichever instance of a host polled first. That could be the one that had missed the deletions, and its rows then replaced those of the others.

**Fix.** Each instance lists its lost rows by ascending user. The leader imports a user only once every running instance has listed past it, or has compared its cache with a complete page and has none. It takes the copy with the highest revision.
An instance counts as running for 4 s after its last poll or the leader's start. No message or log entry has changed.

**Test.** `LostDeletionTest.OutdatedInstanceThatPollsFirstRevivesNoCustomer`.

**Cost.** With a dead instance, the import, and so creations and names, wait up to 4 s instead of 2 s.

**What remains.** If every instance that has the deletion is down for those 4 s, the deletion is lost, like any change that `--accept-data-loss` accepts. Replacing an imported row later would need its old revision in the log, and could undo changes that were confirmed since.
