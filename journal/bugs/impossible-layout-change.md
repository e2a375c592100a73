# An impossible layout change blocked all later ones

Found by an independent model tester. After a zone lost its last controller machine, an automatic split was committed that no launcher could
apply. Every later move, join and start from an empty directory failed.

**Cause.** Only operators' changes were validated, and a launcher retried a committed change forever.

**Missing invariant.** A change is validated before it is proposed, and applying a committed one is a total, deterministic function.

**Fix.** Automatic splits are validated. `append_committed_change` stores a change without effect at the index of an impossible or corrupt one. That needs no
new format, and unblocks a directory of an earlier version.

**Tests.** `test_impossible_committed_change_blocks_no_later_one`, `LayoutPolicyTest.RejectedChangeKeepsItsIndexAndHasNoEffect`.

**Cost.** Such a region stays unsplit until its zone has a machine again.
