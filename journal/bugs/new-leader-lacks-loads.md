# A new leader admitted without its neighbours' and its moved users' loads

- **Found by** an independent model tester: a rolling restart admitted refused terminals at a full border.
- **Cause.** Border loads were only in memory and were repeated every 10 s. A new leader also decided before its users had reported, and published its own loads before it had registered them all.
- **Invariant.** A leader decides and publishes only with current loads, or with the last known ones of a silent source.
- **Fix.** `LoadRecovery` holds new admissions and increases until the minimums and vehicles have reported and all regions have answered a request for their loads, for at most 1 s. `ForeignLoadTable` commits the received loads, so they survive a restart of all replicas while the neighbour has no leader.
- **Cost.** Up to 1 s for new requests after a failover. Up to one commit per second while border loads change. `BorderLoads` and `LedgerBatch` have new fields, which older programs skip.
- **Not covered.** Rain over a minimum that stays silent for that second is not charged until it reports.
- **Test.** `BorderLoadTest`.
