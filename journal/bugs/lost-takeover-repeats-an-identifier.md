# A registry that had lost a takeover issued an identifier again

**Found by** the registry search, `RestoredRegistry` seed 7000112.

**Cause.** A creation goes only to a host whose assigned instance has just stated its identifiers. The restored table still assigned instance 0, which had been cut off,
lacked user 98 and knew that it was superseded. It polled 1 ms before the standbys, and a creation in between got 98 again.
The missing invariant is that only the instance with the latest known assignment speaks for its host.

**Fix.** A host gets no creation while an instance reports a later assignment than the table has. The registry already commits that assignment again within one review.

Creations and enrolments now also [wait for the other instances](../lost-rows.md).

**Test.** `LostAssignmentTest.SupersededInstanceGetsNoCreation`.
