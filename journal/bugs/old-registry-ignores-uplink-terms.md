# The registry of 28c99c20 would ignore uplink terms and enrolments

**Question.** Uplink terms raised no format version. By reading 28c99c20:

| Stored | That program |
|---|---|
| A ledger row with uplink terms | Rejects it: the flag of the tail makes the weight 17 or more |
| A ledger row with an uplink loss | Ignores those bits. Only a terminal type sets them, and it refuses a scenario with one |
| A registry entry or snapshot with uplink terms, an uplink demand or an enrolment | Ignores those fields. It would sell the paired rate as a downlink minimum, and run an outside host's terminals itself |

With the real program, its registry loaded such a log of c8d99eb3 without an error, and now stops with one. A whole cluster did not come up after that downgrade in either case, so the risk was an old replica during an upgrade.

A region's log protects only a customer that reached a ledger, and not one without coverage.

**Fix.** Such entries have version 2, and so has a snapshot from the first such row on. Programs from c8d99eb3 on read both. A cluster without these features still writes version 1.
Entries that c8d99eb3 wrote keep version 1 until the next snapshot replaces them.
No release is affected: 701d347 has no registry, and 040e38b, the next one, both writes version 2 and reads those fields in an entry of either version.

**Tests.** `RegistryVersionTest`.
