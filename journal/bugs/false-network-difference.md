# The same `apply` on all machines left a lasting report of different networks

**Found by** an independent model tester. If the previous orbit update became an hour old between two machines' commands, `status` reported "another network" for good, and advised `restore --replace-host`.

**Cause.** Each `apply` discards the orbits that were superseded an hour before its own time, and the compared digest covered those orbits.

**Missing invariant.** What machines compare depends only on the commands, and not on when they ran.

**Fix.** They compare a second digest, without the orbits that were superseded an hour before each satellite's last update. No `apply` can have discarded more, so this also ends the report in existing directories.
Discarding by the update's epoch instead would remove the orbits in use before an update that is hours ahead.

**Cost.** `LayoutGossip` has a new field, and a launcher serializes the network once more per `apply`.

**Test.** `NetworkTransferTest.ComparableDigestIgnoresTheTimeOfAnApply`.
