# A one-way cut kept the leases of released users

**Found by** the fault search. An access node that did not hear its leader granted units to released users until its leases
expired, after 15 s: 121 `leaked_lease`.

**Cause.** Only a plan could end a lease, and leadership does not always move for one unreachable node. The missing invariant is that a
terminal can end its own units without a leader.

**Fix.** The claim kind `revocation` suspends a lease. A terminal without an admission sends it for every link that remains after 2 s.
It lapses after 1 s unless it is repeated, so a user that is admitted again needs no further message.

**Failed attempt.** Revoking only links with units left 149 violations: shared copies got units later, for one epoch.

**Cost.** A new claim kind. An older access node drops a request that contains it as malformed.

**Test.** `full_beams/node_does_not_hear_its_leader` and `RevocationTest`.

**The mutation check.** Revocations hid the mutation that keeps a released user's leases in the plan. A controller test now detects that one, and `leaked_lease` must
detect the removal of revocations on top of it. A one-way cut in the mutation scenario did not detect their removal alone.
