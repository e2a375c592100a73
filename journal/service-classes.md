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
