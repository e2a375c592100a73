# A release needed coverage

**Found by** independent model testers. Terminals that were deleted outside coverage kept their admissions permanently, and new
customers got `no_capacity` in an empty area.

**Cause.** The radio was the only path from a host to a leader, and a deleted terminal cannot return to coverage. The missing
invariant is that a confirmed release frees its capacity once the region has a quorum.

**Fix.** The launcher of `up` relays queries from hosts to leaders. A host sends each saved release that has no answer after 0.4 s
on that path, including releases that an earlier version stored. Sending it through an access node that the terminal cannot hear
would have violated the radio model. `run` and `simulate` have no such path.

**Tests.** `ReconciliationTest.ReleasesAndDeletionsOutsideCoverageEndTheAdmissions` and
`StoredDeletionIsReleasedAndSilentTerminalIsNot`.
