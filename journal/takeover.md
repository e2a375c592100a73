# Takeover of customer hosts

## Problem

A customer's terminal ran on one machine. When that was lost, the registry could still read, change and delete the customer, but nobody served it, and it kept its
capacity. Each upgrade was a full stop. The targets are 5 s after a kill, pause or cut, also with the disk destroyed, and 300 ms for a planned handover.

## Options

| Question | Option | Result |
|---|---|---|
| Where the successor comes from | A launcher starts a process on demand | Not built. It reads 1,000 rows per round trip, so at 20 to 80 ms 50,000 customers alone take 5 s. It also needs machine liveness, new endpoints and keys at every access node, and a new history segment at each start |
| | **Standbys that always run** | Launchers start them like any node. Their polls are the liveness, and the whole procedure is node code, which the simulator runs. It costs three copies of each row, and three feeds |
| Address | The host's address moves | Not built: both instances would share a pair key, a replay filter and a record file |
| | **One address per instance** | The index is the host's plus 16,384 times the instance, so no lookup is needed, and added hosts shift nothing. The limit of terminal hosts falls from 65,535 to 16,384 |
| What names the assignment | Each grant and floor | Not built: 4 to 8 bytes per link for all users |
| | **Each radio message** | 0 is not encoded, so a host of generated users sends the same bytes as before. All links of a host at a node are one session anyway |
| Floors | End the old ones once replacements work | The design of [the first model](registry-models.md), with two special cases: a full beam, and a release |
| | **The successor inherits them on every node** | Floors are stored by user, so this is no code at all. The successor releases what it does not need, as after a restart |
| Spreading the number | Leaders relay it | Not built. It takes two relay delays, a new leader does not know the number, and a takeover would wait for the election that the same failure causes |
| | **The successor tells all access nodes, and nodes with links ask every second** | One radio delay. Leaders still drop lower numbers, and tell the node that forwarded one |

The Spin model now has the built rules. It keeps the amendments that still apply: a number spreads only once it has started, the quarantine, maps that name the assignment,
and repetition after a node's restart. Three machines take 0.8 s instead of 20 s, so they are now the default bound.

## Measurements

`benchmarks/measure_takeover.py`: five launchers on three or four shared cores, 20 to 80 ms between zones, 80 satellites, 5,000 customers of which 1,000 have a minimum, and ten
that offer up to 50 Mbit/s and are changed continuously. The failed machine also leads the registry, and has a fifth of the satellites. One run each, and two of the kill.

| Event | Longest outage of a minimum | Longest time between confirmed changes |
|---|---|---|
| Kill | 2.2 and 2.4 s | 1.1 and 1.3 s |
| Kill, and the directory is deleted | 2.4 s | 1.1 s |
| Pause | 2.1 s | 1.2 s |
| Cut | 0: the radios work until the standby takes over | 1.2 s |
| Rolling upgrade of all five, 3.7 to 6.4 s each | 0 | Not measured |
| Full stop | 2.1 s | Not measured |

Before, a lost machine's minimums were unserved until it returned. In the simulator, 60 seeds of machine failures had at most 2.1 s, and 60 of drains no lost epoch.
Most of an outage is the 1.5 s of silence. [host-feed.md](host-feed.md#measured) has a host with 50,000 customers.

## What the search found

- An instance that stopped at the first notice missed maps that other nodes had already sent. The quarantine counted those, so a minimum lost one epoch in 1 of 60 seeds of
  handovers. It now applies maps for one more epoch.
- A successor without stored admissions replayed each row's last release before its later admission. In the joined history, that release hid the answer: `unanswered_request` in 7 of 8 runs.
- A paused instance resumed, and got a move of 5 s earlier with the news of its successor. It dated the move from then, and so lowered the customer's rank when it took the host back.
  A superseded instance now only stores rows. My first guess, that the checker could not see a move during the silence, was wrong for this seed.
- A successor's first map can have a grant for a request that only its predecessor recorded, which the check of one instance took for an overcommit.

## Found by reading

- Leaders keep the report with the highest batch identifier, which started at the process's start time. A standby is often older than the instance that it replaces, so its reports
  would have lost. The identifiers of such hosts now follow the clock.
- A stream's change numbers are per instance. It now lists all terminals again when the assignment changes.
- A restarted host refuses map sessions for four epochs, because its previous process can have acknowledged them. A successor would have lost 200 ms to that rule, so it counts from the process's start.
- The checker derived a customer's host by dividing its identifier, which is right only for generated users.

Found by an existing test: the throttle of an overloaded host ended once that host was too late to poll for 1 s. Its polls were up to 3.9 s apart, so its report now lasts 5 s.

## Left

- The quarantine is per session, so links with one-epoch grants lose two epochs. Per link it would cost nothing, but needs maps that omit some links.
- A row has the token of its admission. A successor that finds it expired keeps the inherited floors, but claims no new one until a leader has renewed it.
- Two standbys suffice for two lost machines. Nothing creates a third.

## The resulting design

### Assignments

An *assignment* is a number in the registry's log that rises with each takeover. Its last decimal digit is the instance.
[`get_next_assignment`](../src/registry/takeover_policy.hpp) derives it from the instances' polls alone.

1. The assigned instance starts its terminals from the rows, and states the number to all access nodes. Every radio message names it from then on.
2. An access node serves only the highest number that it has seen since its start, and answers a lower one with that. A leader drops the reports of a lower one.
3. The new instance inherits all floors and links. Its first map is for the epoch in which the previous instance's last grant expires.
4. An instance stops once it learns that a higher number *has started*. A number that is only committed stops nobody, because its instance can fail first.
5. An access node with links asks the host's other instances every second, which corrects a lost notice and its own restart.

An instance that restarts continues its stored assignment without the registry. After `recover`, the registry adopts the highest number that an instance states.
Only the instance that has started the committed assignment gets a read lease, and [only once the previous one has ended](bugs/reads-go-back-at-a-handover.md). [takeover.pml](../specs/takeover.pml) is a Spin model of these rules.

### Checking a takeover

Each instance records when it starts and stops. `check` tests overlap, versions, terms, link limits and overcommit on every instance, and
compares the instances' grants at each access node:

| Violation | Case |
|---|---|
| `double_grant` | Two instances have units for one user in one epoch |
| `version_regression` | The version that was sent later is not higher |
| `stale_term` | The lower assignment was sent later, and the access node did not restart in between |

In the first second after a takeover, a grant needs only a request under an earlier instance, or one that a crash can have lost. A rank can fall
across a takeover only if the position has changed, or after a release, which the successor [records](bugs/forgotten-admission-passes-check.md). All other promises follow the highest assignment that has started. From a failure until the takeover, the host's users are not checked, so a
killed machine makes the verdict `INCOMPLETE`, and a paused one `INVALID`. A machine that stops with only standbys prevents no pass.
