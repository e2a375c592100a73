# A torn Raft append counted as a lost log

Found by an independent model tester. After a power loss on a machine with two replicas of a region, both reported lost logs, and the region waited for
`recover`. Each had lost only the first page of an append that nobody had acknowledged.

**Cause.** `decode_file` took any data after an invalid header for a later record. A disk can store the sectors of one write in any order.

**Missing invariant.** A log counts as lost only if its contents cannot result from one interrupted append.

**Fix.** Raft also asks `storage::is_interrupted_append`. That function now accepts a header that spans two sectors and loses either. It rejects a tail with
another valid header, because an append starts only after the previous one is synced. Every restarted replica still votes only after it has caught up.

**Limit.** Damage that zeroes the headers of all the last records leaves the same bytes as a torn append, and counts as an old disk.

**Test.** `LostSectorTest`, at every offset in a sector, with and without a later append.
