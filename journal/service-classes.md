# Service classes and live changes of terms

## Problem

All users had one class, and other terms implied a release. Both checkers held a user to one minimum for a whole run.

## Weights and limits

A lease gets `clamp(weight * level, floor, cap)`, so a plan still has one level per beam. A floor or cap is a breakpoint at
`units / weight`. Claims carry the weight, so it also holds without a leader. A capped user's further links get only what
the caps of the others leave; with the expected rates instead, a rising level would exceed the limit.

`ServiceTerms` grew from 8 to 12 bytes. `UserState` stays at 192, because `PlannedLink` reuses the padding of its lease.

## Changes

| Question | Chosen | Rejected |
|---|---|---|
| Reserving an increase | The added rate, under a second identifier of the user. It reuses the whole reservation path | The forecast alone: two regions could spend the same units. A second lease per user and node: it would change plans, digests and read-backs |
| Rank of an increase | A new admission epoch | The old one: an early 64 kbit/s would later preempt with any rate |
| When the higher minimum is owed | 5 epochs after the answer | Delaying the answer as for a new user: the claim of the larger floor needs the answer's token |
| A slow commit | `commit_timeout`, recorded as `postponed` | A follower's acknowledgement: it has no token |
| A restart's request | Flagged, so that it adopts the ledger's terms | A plain request: an old disk would undo a change |
| The asynchronous forecast | One command that falls back to the old terms | Adding the old load again later: newcomers of the same batch would take it |

## Failures

- Small seed 775: a terminal changed its terms before its first answer, and ignored that answer. The next `commit_timeout`
  then refused an acknowledged user. Such an answer now admits it, and the later request continues as a change.
- Small seeds 960 and 2086: a second change postponed the deadline of a lowered link limit. The limit has its own deadline.
- History version 3 is one flipped bit from versions 1 and 2, which a test noticed. The version is 4.

## The resulting design

### Changes of terms

An admitted user requests other terms under a new sequence number. One commit replaces them, and the user keeps its links,
floors and token throughout.

| Change | Decision |
|---|---|
| A higher minimum, in either direction | As a new request: the registry tests the new terms in place of the old, and access nodes reserve the added rate. With one link, they reserve the whole rate, or else the added rate on the beam of its floor. The user gets a new admission epoch, so the added rate preempts no earlier minimum |
| For a minimum: fewer links, dedicated or required protection | The registry alone |
| Any other, a higher priority too | Accepted, also in a full area |

The region that owns the user's tile decides the first two, or answers `commit_timeout` after 2 s without a hold. A user that has left its region is first transferred with its old terms.

A refusal commits the old terms under the new number. The old
minimum holds until the terminal has claimed the higher one, which is owed from 0.5 s after the answer. Links above a
lowered limit end by then, even if a split minimum needs them.

A restarted terminal repeats an undecided change. Otherwise it adopts the ledger's terms, unless its own were acknowledged later.
