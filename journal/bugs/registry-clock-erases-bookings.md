# A registry leader with a fast clock erased bookings and keys

**Found by** an independent model tester. A replica restarted with a clock that was 2 h ahead, and became the leader. The next booking of a terminal erased its confirmed one for the coming hour, and keys of some seconds ago were forgotten.

**Cause.** Each entry had the time of the leader's own clock. That also dated moves, and the steps of the specification.

**Fix.** The registry takes cluster time from the calls of the regions' leaders, whose clocks are confirmed. Until it has had one, nothing expires. See [registry-deadlines.md](../registry-deadlines.md).

A registry that leads only with a confirmed clock was rejected: changes must work while all regions are down.

**Tests.** The three tests of clocks in `LateChangeTest`.

**Cost.** Cancelling a booking now needs a call of any region's leader since the replica's start, as booking always did.
