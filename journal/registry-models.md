# Spin models of the registry

## Problem

The registry's search samples interleavings, and rarely draws a request that is late by several commits. Takeover and holds are designed but not built, and a
wrong rule is cheapest to change before that. `specs/` therefore has four more models:

| Model | Subject | Built |
|---|---|---|
| `customers.pml` | Generations, redirects and their notices, transfers, releases, the audit | Yes |
| `read_leases.pml` | Leases across a failover, incomplete pages and a host's restart | Yes |
| `takeover.pml` | A customer host starts elsewhere under a higher assignment number | Yes, with [changes](takeover.md) to the model |
| `holds.pml` | The registry as the only authority for the capacity of minimums | [Otherwise](holds.md); the model was rewritten |

The last two contain the designed rules plus the amendments below. A `WEAKEN_` variant removes each rule or amendment, and Spin must find a counterexample.

## Method

- Messages are lost or delivered at once, and one can be held and delivered later, repeatedly. A second slot costs a factor of 20 in states (`customers`, 3 generations).
- `specs/verify` checks only safety. For progress, a deterministic step runs fault-free rounds from every state, and asserts the final state.
  It finds redirect cycles, floors that never end and charges that never converge, without a liveness search.

## Customers: one counterexample in the built protocol

With two regions, at most one has admitted the user, and none after a release. With three, that is false without any `recover`. The shortest trace (`WEAKEN_EXCLUSION_WITHOUT_AUDIT`):

1. Request 1 goes to A, and one copy is delayed. The terminal has moved to B, so A commits a redirect to B, which refuses.
2. Request 2 goes to C. The terminal has moved to A, so C commits a redirect to A. Its notice to A is delayed.
3. Release 3 goes to A, follows the old redirect, and is committed by B. The row is released.
4. The notice makes A's redirect obsolete. The copy of request 1 arrives, and A admits it.

The cause is that a region can answer a sequence number with a redirect, and later decide the same or a lower one. The audit repairs it from every state, and `WEAKEN_NO_AUDIT` fails.
Generated users take the same path in the regions, and have no audit. The model does not cover their terminal.

| Fix | Result |
|---|---|
| Commit the request's sequence number with the old redirect | My first idea, and wrong by reasoning: a transfer back under the older number gets a receipt and is dropped |
| Start a new generation with each redirect of a row that is not admitted | Still fails, after 2.9 million states |
| That, and the entry keeps the highest sequence number that it has redirected, and decides none up to it | No violation in 11.4 million states (3 regions, 6 generations, 3 moves, 146 s) |

The last [is built now](holds.md#late-requests). It needs a ledger field, and a terminal that renumbers its request at a redirect. Holds make it more important: a late admission is then also charged.

The model assumes that no two redirects or transfers of a user have the same epoch. The code takes `transfer_count` from the epoch, and starts from 0 after an obsolete redirect, so two redirects within 100 ms can tie.

## Read leases: one counterexample, fixed

A host acknowledges a change to a new leader, restarts from an older cache, and polls the deposed leader within 400 ms of that one's last confirmed round. It got a lease without the change.
A restarted host now uses no poll of its first 400 ms for a lease (`WEAKEN_NO_WAIT_AFTER_RESTART`). The overlap of 1.1 s is needed: 0.7 s fails.

## Takeover: amendments

The design: access nodes and leaders accept only the highest assignment that they have seen, an instance that learns of a higher one stops, leaders relay
assignments, and access nodes end superseded floors once their replacements work.

| Variant | Counterexample | Amendment |
|---|---|---|
| `RELAY_BEFORE_START` | The registry commits 2, but its machine never starts it. The relay stops instance 1, which was only cut off from the registry. If the registry now loses its quorum, nobody serves | Leaders, access nodes and old instances learn a number only from its running instance, never from the registry |
| `NO_FLOOR_INHERITANCE` | The superseded floor fills the only visible beam. It ends once the replacement works, which needs its units | A claim under a higher number takes over the user's floor on that node |
| `NO_QUARANTINE` | The old instance misses the map, and both transmit in the inherited units | The new grant starts when the old one has expired |
| `GRANT_WITHOUT_ASSIGNMENT` | Both instances take the user's grant for their own | A grant names the assignment |
| `RELEASE_KEEPS_SUPERSEDED_FLOOR` | The user is released, so no replacement ever works, and the old floor stays | A release under the higher number ends it too |
| `RELAY_ONCE` | An access node restarts after the relay and forgets the number. A claim of the old instance is accepted, and its floor stays | Leaders repeat the relay, at least for each incarnation |

A restarted access node accepts a superseded instance until the relay or a newer claim arrives. That cannot be avoided while claims need no controller, so a checker must test
this fencing per incarnation, unlike that of terms. The model omits the demotion of a silent host's floors, ranks, and best effort.

## Holds: amendments

The design: a region forwards a new or higher minimum, the registry commits a hold, and only a region's committed outcome for that sequence number ends it. Regions report whole rows, which the
registry orders by (sequence, `transfer_count`, term, log index). The promise is that every admitted minimum is charged at all times.

| Variant | Counterexample | Amendment |
|---|---|---|
| `HOLD_WITHOUT_REGION` | A forwards increase 2, and transfers the user. B forwards 2, gets the same hold, and admits. A, asked about its old hold, commits "not admitted", which ends the hold before B reports | A hold belongs to (user, region), and only that region ends it |
| `SINGLE_ROW`, with a move | A's `transferred` row and B's later rows have the same sequence and `transfer_count`. Indexes of different logs decide, and A's hides B's move | The registry keeps a row per user and region, ordered by (term, index) alone, and charges the maximum |
| `SINGLE_ROW`, with a region's `recover` | The resent ledger has lower sequence numbers, and is discarded as old. The charge never converges | The same |
| `DEPARTURE_ENDS_CHARGE` | A's `transferred` arrives before B's arrival. Reading the ledgers after the registry's `recover` has the same gap | A departure stays charged until the destination has reported that version. The read includes departures |
| `ARRIVAL_RESETS_FENCE` | A commits "not admitted" for 2. The user leaves and returns under 1, which replaces the entry. A late reply for hold 2 admits it | That outcome is a field of its own, which an arrival keeps |
| `HOLD_IGNORES_REGION_TERM` | A region's `recover` undoes "not admitted", and a late reply admits | A reply is valid only in the term of its forward |
| `OUTCOME_IGNORES_REGION_TERM` | After a region's `recover`, a late report of the discarded history ends a new hold with the same number | A report ends no hold of a later term |

- A ledger keeps only the last decision, so any report with at least the hold's sequence number is its outcome.
- Without moves and without a region's `recover`, the single row is correct if departures keep their rate. By reading, not by the model, it has a third fault: a redirect has
  `transfer_count` = epoch and the admission that follows it has 0, so the redirect would hide the admission.
- "At all times" cannot hold between a region's `recover` and its resend, nor for the tile between a move and its report. The model exempts both.
- The model has one user, and so checks the charge, not the forecast. It assumes that only one region decides for the user, which the first counterexample can violate.

## Cost

The 48 tests take 38 core-seconds. These larger bounds also passed, once:

| Arguments of `specs/verify` | States | Core-seconds |
|---|---|---|
| `customers MAX_MOVES=3 MAX_EPOCH=4` | 241,609 | 3 |
| `customers HELD_COUNT=2 MAX_GENERATION=3` | 498,798 | 6 |
| `customers REGIONS=3 MAX_MOVES=3 MAX_EPOCH=2` | 962,685 | 8 |
| `read_leases LEASE_DURATION=7 CONFIRMATION_AGE=4`, the real ratio | 10,927,150 | 24 |
| `takeover MACHINES=3` | 1,063,053 | 20 |
| `holds MAX_SEQUENCE=3` | 592,872 | 6 |
| `holds MAX_TRANSFERS=2 MAX_MOVES=1 MAX_REGISTRY_RECOVERIES=1` | 3,757,827 | 28 |

## Mistakes

- The first `customers` missed the counterexample, because it delivered no request at all once the epochs were used up. A bound must block only the step that needs it.
- An inline that began with `if ... else` was an option of an outer `if`, so its `else` never ran and `takeover` relayed nothing. Only the `WEAKEN_` variants, which passed, showed it.
- The first `read_leases` kept each leader's timers, and a variant needed 3.5 million states to fail. Only the deposed leader's last confirmation matters.
- `customers` omits terms, measurements, and `recover` on either side, which the registry's search covers.
