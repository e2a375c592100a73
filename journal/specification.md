# The specification in the registry

## Problem

The network, the layout and the keys had several writable homes: each machine's files, a list of changes in region 0's log, and a second copy of that list which
launchers gossiped and truncated by term. `apply` ran on every machine with one agreed epoch. Each launcher decided moves, splits and key steps from the others' gossip, outside
the simulator. 56 of the 250 recorded bugs came from this. Three were open: backups around a move restored no leader, a missed `apply` blocked `up`, and one unreadable log blocked a start.

## Design

The registry stores three *parts*: network, layout and key phase. Launchers are caches that report a status and relay orders. `get_next_action` decides at the leader.
`specification::Client`, `Reporter` and the procedures have no I/O, and the search runs them unchanged. Only the deployer, which starts processes, has a simulated stand-in.

| Question | Chosen | Rejected, and why |
|---|---|---|
| One version or one per part | One per part, from one counter | One for all. Old directories can have the newer network on one machine and the newer layout on another, a key step after a recovery would discard a split that only a stopped machine has, and each move would resend the network |
| What a recovered or restored registry does | It imports any part of which a cache has a higher version | Rolling the caches back. A lost split or move has replicas with data, and the layout also places the registry itself. This is an exception to "nothing repairs the registry from a cache". The first start and the upgrade use the same path |
| Order across a recovery | `max(previous + 1, 2^50 + term)` | The leader's clock: one stepped clock would let a lost change override a confirmed one |
| How an `apply` gets its epoch | One commit, with a deadline 15 s before the epoch. The command then waits for the machines that answer | Staging, acknowledgements and a second commit. A machine can still be cut between that commit and the epoch, and a stopped machine would block new orbital elements, which worked before. Not built |
| A machine that cannot store a part | Its nodes get it from memory, on time. It does not acknowledge, so procedures wait | Postponing the update, as one machine did before. A committed epoch cannot move. This also removed the drain of a retired machine with a hung disk |
| Path of statuses | Through the API agent | Launcher to launcher: it ignores cuts, and cannot be simulated |
| Approvals of replacements | The launcher relays them | A call from the registry to each region's leader. A new leader would have had no list until the first call |
| Drains | Stay in the machine's `state.bin` | In the registry. `drain` must work on a hung disk and without the registry, on one machine too, and it has one writer already |
| `restart` and `replace` | Stay in the command | The same reason: they are how an operator repairs a registry |
| Start time | The first host chooses it once all hosts wait | The first host alone: with a lost directory it would create a second cluster |
| A replica that moved between backups | It copies its predecessor's restored log | Starting the removed replicas: if every slot moved, both sets can elect a leader. Empty logs: the election would silently lose entries |
| A repeated `apply` without `--epoch` | It is tried at the previous update's epoch first | A digest of the command: it misses included files |

**Keys.** A first draft dropped every key that the phase did not list. A machine with keys A, B and C could then drop B while the leader chose B from its earlier status.
The phase therefore lists the *obsolete* keys, and a key can sign only after a version without it in that list is applied everywhere.

## What the tests found

- A repeated `apply` with the default epoch made a second revision.
- After a recovery and the import of a lost move, the registry stayed without a leader: unlike a region, it did not send to a member that the layout had removed.
  The existing test passed, because it looked only at the region.

## Limits

- A manifest that is appended in time can commit late, if the registry loses its quorum at that moment. The update then takes effect without its lead. [No protocol avoids that](bugs/apply-ignores-silent-machine.md).
- A layout change that region 0 had committed under an earlier format, and that no launcher had stored, is dropped by the upgrade. No command had confirmed it.
- The search has no diverged caches, and no first join of a machine. End-to-end tests cover those.

## Measurements

Seconds per command on one machine, on two cores of a busy host, in alternating runs: three each with 48 satellites, and one with 648.

| Command | 48, before | 48, after | 648, before | 648, after |
|---|---|---|---|---|
| `apply --elements` | 0.1 to 0.2 | 0.4 to 0.5 | 1.0 | 1.4 |
| `move` | 1.5 | 1.8 to 2.0 | 3.3 | 3.4 |
| `split` | 8.5 | 8.6 to 8.8 | 9.4 | 9.4 |
| `rotate-keys` | 3.9 to 4.0 | 3.9 to 4.2 | 4.7 | 5.0 |

The added time is probably the two commits and the status interval of 200 ms.

The search notices four planted violations (`tests/mutation`). In 12 seeds it missed a fifth, the removal of a replica before the registry has replaced its own: both groups
replace theirs at the same time. `test_old_replica_runs_until_its_successor_is_a_member` asserts that rule.

`src/runtime` did not shrink. It lost the gossip, the chunk transfer and the postponement, and gained first contact, joins of any role and the copy of restored logs: 250 lines more in all.

## The resulting design

### A change

1. A command on any machine proposes a new value of one part, on the condition that the network and the layout that it has read are current. After a conflict it computes the change again; see the [list of proposals](bugs/apply-beside-retirement-grants-twice.md).
2. The registry's leader commits the value in chunks, and then a manifest, which gives it the next *version*. It appends no manifest after the
   proposal's deadline, which for `apply` is 15 s before its epoch.
3. Every launcher reports its status five times a second, through its API agent, and downloads the parts that are newer. It also compares its cache with
   those of the other launchers in turn, so a machine whose layout or keys are too old to reach the registry catches up too.
4. The launcher stores the part and reloads its nodes. If its disk fails or stalls for 2 s, the nodes get the part from memory.

A part counts as *applied* on a machine once it is both stored and loaded. `status` lists under `Differences` each running machine that has not applied one.
A machine is *silent* after 3 s without a status.

### Procedures

The leader runs [`get_next_action`](../src/specification/procedures.hpp), a function of the specification and the statuses. Any leader therefore continues any procedure.

| Step | Waits until |
|---|---|
| A replica replaces a member | All machines that answer have applied the layout |
| The replaced replica is removed | Its group has committed the replacement |
| A region splits by itself | It is large enough, and all machines that take controllers answer |
| A new region gets users | It has a leader and no unfinished move, and all machines that may serve have applied the layout |
| Nodes sign with a new key | It is the newest one of every machine in use |
| Nodes drop a key | No machine in use signs with it, or has it as its newest |

`apply` waits for the machines that answer, and warns of the others. They load the network when they return.

### Starting a machine

| Directory | `up` with `--host` |
|---|---|
| Has a cluster | Asks the other launchers for newer parts for 0.5 s, and starts |
| Empty, with `--peer ADDRESS` | Copies the scenario, the start time and the keys in use from that machine. Its replicas count as lost, and catch up |
| Empty, with a scenario file | Does the same with any of its `[[hosts]]` that runs. If all of them are waiting like this one, the first chooses a start time 5 s and 10 ms per satellite ahead |
| Empty, with a scenario file and `--start-time` | Creates the cluster before that time, and counts as a replacement after it |

### Recovery and upgrade

A new, [recovered](../docs/operations.md#recover) or restored registry can lack changes that machines have applied, and whose replicas hold data.
It therefore *imports* each part of which a machine has a higher version. The caches of earlier formats have versions below all committed ones.

A recovery raises all later versions above the lost ones, so no import overrides a change since then. A machine that returns with such a lost change discards it,
with a warning, and moves the disks of its replicas to `data/controller-N.before-epoch-E`. If its nodes already run, they restart. A machine whose own `--join` was lost needs that option again.

### The search of the specification

[specification.proto](../src/specification/specification.proto) has the formats. The [registry's search](registry-customers.md#the-search-of-the-registry) also runs `SpecificationSearchTest`, in which simulated launchers
propose cells, moves, splits and keys during kills, cuts, full, old and empty disks, and rollbacks of the registry. Each version must have one value, each machine must accept every signing key,
and after healing all must agree on a specification with every confirmed change and no refused one.
