# An answer while commits stall

## Problem

With one replica down and a disk with 2 s syncs on another, an entry waits for the sync in progress and then
for its own. After a failover, that exceeded the 5 s for an answer in a few of 100,000 fault search seeds.

| Option | Result |
|---|---|
| Pause the checker's clock for one sync (`76a2a19`) | Reverted after review: the region has a quorum, so no exception applies |
| Shorten the other delays; let a new leader's first flush wait 400 ms for reservations | Fixed two scenarios. Two more took 5.2 and 5.8 s, and a slower disk would break any such fix. The wait was removed again |
| Overlapping syncs | Not built. The injected fault would allow them, but a file system that serialises its journal would gain nothing |
| Refuse without a ledger entry | Not built. The appended admission would still commit and be served |
| Refuse at once, then commit the refusal over the admission (replaced, see below) | All five slow-disk scenarios pass with 41 values of `run.seed` each, and a test passes with 6 s syncs |

## Cost

A refused user must ask again, so it is admitted later than if it had waited. The leader refuses only during a measured
stall, so a request that is stuck for any other reason still counts as unanswered.

## The terminal decides

The first design had four faults. Each has a test in `commit_timeout_test.cpp` or `admission_test.cpp`.

1. A refusal that arrived after a successor's acknowledgement counted as a `lost_admission`.
2. A successor served a refused user.
3. A leader that had not applied earlier terms answered nothing, not even a repeated request.
4. The refusal's entry could commit late. A successor acknowledges from memory before its own first commit. If it then
   fails and the first leader returns, that entry withdraws an acknowledged admission. This order was found by reasoning
   and was not replayed; the test shows only that the entry was appended and no longer is.

| Option | Result |
|---|---|
| Ignore a refusal from a term below that of the acknowledgement | Not built. In fault 3, the refusal has the higher term |
| Bind each sequence number to one term | Not built. An acknowledgement of one number can still precede a refusal of the next |
| Replicate the refusal to a quorum's memory | Not built. It is lost if a majority restarts |
| Let an acknowledgement always win | Not built. One number still has two answers |
| The terminal takes the first answer, and only its next request or release changes the ledger (chosen) | Any leader can refuse, in any state |

A leader that cannot commit does not know whether an acknowledgement is in flight, so only the terminal can order the
two. The losing message is a `voided` row, and both checkers count any such row that did not lose this race.

The first version still gave units to refused users. A successor, or the refusing leader after its first commit, handled an
old copy of the request. That was an `overcommit` if the user left before its retry: in 1 of 40,000 seeds with dense faults, and in 15 of
1,500 scenarios with slow disks and a leader fault that a reviewing model generated. Batches now name the term that their host
knows. An older request is acknowledged, but is served only after the terminal's next message. Those 1,500 then had no
`overcommit`. Dropping such requests instead would have added up to 450 ms to every answer after a failover.

One order was wrongly thought negligible: a user has its first grant, the acknowledgement is lost with the leader, and a
stalled successor refuses. It occurred in 2 of 9,000 dense seeds with 210 to 300 users, after restarts of all replicas. Such a terminal
no longer marks its request as overdue.

The overdue age fell from 3.3 to 2.3 s. On 12,000 seeds with dense faults, at least 5 answers had taken over 75% of the limit;
on 100,000 later ones, none did.

## What remains

- Syncs of 0.9 s count as a quorum, but an election then takes 2 s, and no replica can answer during it. Three of the 1,500
  scenarios missed a limit by up to 150 ms in this way, with all disks slow and the leader failing. The search draws no such syncs.
- If a first grant and a successor's refusal of an overdue request cross, the refused user's lease
  stays until its next request, at most 2 s later, or its release. The terminal does not use it.
