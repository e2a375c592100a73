# An outdated terminal host showed and reported old positions

**Found by** an independent model tester. 60 minimums moved within a region, later customers filled the area, and the host of the 60 restarted from a
directory from before the move. They then ranked last. While the region of their copies had no quorum, an area that was full at 84 minimums ended with 143.

**Cause.** An unverified terminal deferred only its requests. Its report moved its load to the old tile, and the recovery applied the confirmed position as a
new move. The missing invariant is that unverified settings reach neither a ledger nor a client.

**Fix.** Reports wait until the copy is compared, or the terminal's own region has no admission in another tile. A copy has the epoch of the last entry into
a tile or cell, by which the rebuilt terminal ranks. Reads wait like changes. So that a plain crash costs none of this, a running launcher
tells a restarted host the highest revision that it has relayed. A disk with that revision is current.

**Cost.** After a restart of the launcher, or from an older disk, listings get 503 until every region has had a leader. A terminal whose last move had not
reached its ledger [waits up to 2 s](unreported-move-blocks-reports.md) for the region of its copy.

**What remains.** Until it is rebuilt, an outdated minimum claims floors at its old position. No fix is possible: without a region, the host cannot tell an outdated directory from a current
one, and a current minimum must be restored without any controller (`OlderDiskTest.AnUnverifiedMinimumIsServed`).

**Tests.** `OlderDiskTest.AnOutdatedPositionIsNotShownAndChangesNoLoadOrRank` and `test_outdated_hosts.py`.
