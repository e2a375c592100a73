# Moving replicas and splitting regions

Regions, replicas and machines were fixed at the first start.

## Membership

| Option | Result |
|---|---|
| Stop the old replica and start an empty one | Not built. An unreachable old process would be a second voter of its slot |
| Vacate the slot, then fill it | Not built. With three members, one failure in between stops the group |
| Learner, then a slot that needs both members | Chosen. It is joint consensus for one slot, and both kinds of quorum stay as they were |

The Raft fault search found three liveness bugs in the first version, and no safety bug:

- A member with an empty disk did not know that it was one, and never sent its vote.
- The two members of a joint slot had the same rank, and split every vote.
- With different ranks they still shared a term, and blocked a comparison of all logs (seed 2707). The joining one now skips a round.

30,000 seeds with replacements then passed.

## Ordering changes

Identifiers and ports follow from the list of changes, so all machines need one order. The first host as the only writer could not
be retired once dead. Running the command on every machine cannot serve an automatic split. Region 0's log orders them instead.

## Splits

Copying the ledger at one log index would need a common fence of two terms at every access node. Transfers already move a user without
a gap, so a split only paces them. The search found these faults, each now in `tests/fault_search/regressions`, except the first:

| Fault | Fix |
|---|---|
| A second pass for late admissions doubled the duration (12 of 100 seeds without faults) | Their commit queues them |
| A terminal host crashed with an unsaved request to the parent, then asked the child, which refused | Write-ahead of the binding in tiles that are about to move |
| A new leader took 5 s more (6 of 60 seeds failed the final audit) | It scans faster, with the same limit on transfers |
| A release waited for a stalled transfer, and the old region kept granting | The old region ends its leases at once |

Missed epochs are no trigger for a split, because on a machine that lacks CPU a split adds load.
