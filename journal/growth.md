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

## The resulting design

### Placing replicas

A joining machine needs an address of its own, and the others' `--base-port` and `--policy`. As a controller, the default role, it takes replicas from the machines of its
zone, or without `--zone` from those without one, until their counts are even. In any other role, it gets its share of the nodes that `apply` or `--customer-hosts` add later.
It runs on its own wall clock, with a warning, and adopts the first machine's time only at its next `up`.

A retired machine may be down, and its name need not resolve. Each of its replicas goes to the machine with the fewest replicas of that region, then the fewest in
all. Its other nodes stay. `--join` returns it to service.

A replica that moves gets the region's next number, such as `0.5`, and keeps its site and rank. The old one stops after the new one
has [replaced it](consensus.md#replacing-a-member); its directory under `data/` can then be deleted. Added replicas use
UDP ports downward from `--base-port` minus 2.

`registry:N` follows `controller:0.N` through every change. Both run until each group has replaced its own.

Under `up`, a replacement waits until all running machines have applied the change, except retired ones without access nodes. It also waits until
earlier moves have taken the region's other replicas off its machine.

### Steps of a split

Under `up`, a region splits by itself when it has `region_split_factor` (2) times `region_user_count` users and the smaller part has at least
20% of them. A tile is never divided, and regions never merge. All machines that take controllers must answer when a split starts,
and each replica's zone needs one; `logs/launcher.log` names a zone without.

1. The leader bisects a sample of its users. The smaller part is the new region.
2. Its replicas start at the same sites, and elect a leader once all of them run. `retire-host` or `move` replaces one whose machine is lost.
3. New requests go to it 3 s after all running machines know it. A machine without [bundles](../docs/scaling.md#bundles) counts as running unless it is retired,
   because its nodes serve while its launcher is paused. It must also answer when the split starts.
4. The old region [transfers](ledger.md#transfers) the users of its tiles, evenly over 5 s.

A user keeps its terms, rank and floors. Each region counts the other's users too, so in a full area some best effort is refused
while both regions hold a user.

### Checking moves and splits

`check` counts a move as complete once the new replica has been in contact with a quorum for 2 s. From then on, a failure of the old one excuses
nothing. A user of a split tile depends on both regions until both have had a quorum for 7 s, and for 5 s more. Per-region measures use the final borders.
