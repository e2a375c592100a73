# Consensus

## Problem

A region's admissions must survive the loss of a controller, including one that returns with an old
or empty disk. Failover has to leave most of the 2 s restore promise unused, at 20 to 80 ms between
zones. The same code must run as a process and in the seeded simulator.

## Why no library

These findings come from throw-away programs written while the system was designed. They were not
repeated for this entry.

| Option | Why not |
|---|---|
| libraft 0.15.0, from Debian | Its replicas diverged in 87 of 4,000 seeded fault runs |
| etcd 3.4.23 | A separate server with its own clock and sockets, which the simulator cannot drive |
| NuRaft, braft | Neither Debian nor conda-forge packages them |

The deciding point is that Raft assumes that a disk never goes back. libraft and etcd each lost all
100 acknowledged writes of a test in which a member voted from an old or empty disk. The remedy
changes who counts toward a quorum, which is the core of a library and cannot be added around it.

## Recovery as a second kind of quorum

The design called for a recovery phase in which all members stop, compare logs and adopt the best.
That needs a trigger, its own messages and its own log transfer. An election that all members must
vote in does the same with the existing messages, and a commit on all members then readmits them.
The leader's ordinary replication moves the log.

Counting "all members" alone is wrong. Each member in turn can answer a held request from an old
disk, forget that, and catch up, without more than one disk being old at a time. So the incarnations
must be known before the request: from the pre-vote for an election, and before the entry was
appended for a commit. The two `...AreNotUnanimous` tests script these histories.

Votes are not stored. A restarted member treats its stored term as one in which it has voted.

## Failover

Time from the leader's kill to the election of a successor that goes on to commit, in virtual
milliseconds, as p50 / p99 / max of 5,000 kills of a group of five. Each row changes one thing.
[The last section](#final-figures) has the final figures over 20,000 kills.

| Variant | No other fault | 1% loss, first successor dead | Delay drawn per pair |
|---|---|---|---|
| Chosen: 75 ms per rank | 481 / 542 / 569 | 582 / 671 / 730 | 484 / 594 / 619 |
| Candidates use term + 1 | 481 / 542 / 569 | 582 / 1,113 / 1,677 | 484 / 594 / 619 |
| No early start on seeing a shorter log | 481 / 542 / 569 | 583 / 716 / 789 | 484 / 594 / 619 |
| Requests repeat every 200 ms, not 25 | 491 / 563 / 596 | 600 / 825 / 1,024 | 485 / 594 / 624 |
| No yielding to a better rank | 481 / 545 / 580 | 583 / 669 / 738 | 485 / 595 / 930 |
| 50 ms per rank | 481 / 542 / 567 | 558 / 639 / 691 | 484 / 595 / 866 |
| 25 ms per rank | 481 / 543 / 563 | 532 / 605 / 651 | 484 / 597 / 886 |
| 0 ms per rank | 477 / 537 / 844 | 503 / 575 / 617 | 480 / 600 / 961 |

Giving each candidate its own term matters most, since votes then cannot split. With that in place,
dropping the rank delay looked like a pure gain over the first 1,000 kills: no case exceeded 610 ms.
More kills, and delays fixed per pair as between real zones, showed the cost. A well-connected member
wins first, and a slower candidate with a higher term deposes it. The choice favours the worst case of
a single fault over the median of a double fault.

The first version of yielding also waited for a successor whose disk was full; a scripted test caught
it, and requests now say whether the sender can sync.

## Replication

Delay drawn per datagram reorders hundreds of them, so a gap does not mean loss. Treating every gap as
loss cost 1.79 datagrams per entry and gave 17,188 entries/s without loss. Tolerating 70 ms of
reordering costs 1.002 and gives 30,057. At 1% loss the eager variant is slightly faster, 16,532
against 15,521 entries/s.

The reorder buffer began as a `std::map`. Walking it for each acknowledgement took 29% of the
throughput test's CPU time, so it became an array of slots.

A leader with a stuck or full disk does not step down. It sends entries before it syncs them, and its
followers form a quorum without it. If they cannot, no other leader could commit either.

## What the tests can and cannot find

Seeds 0 to 99,999 of the fault search pass. Ten rules were then removed from the code, one at a time:

| Rule removed | 1,000 random seeds | Scripted tests |
|---|---|---|
| No vote after a restart; all members compare logs; sync before acknowledging | caught | caught |
| Barrier must commit; only the current term commits; incarnations known before a unanimous vote; the same for a commit; sync before voting; truncation limits a write in flight; retention during a snapshot transfer | missed | caught |

So the random search is weak evidence for the deep rules. The scripted test of the unanimous vote at
first passed without its rule too: it used empty disks, and the `data_lost` check blocked the election
for another reason. It now uses old disks.

The first Spin model of recovery passed because no member ever became leader. Two weakened variants
that also passed exposed this, which is why the tests run them. The corrected model has 7.5 million
states with three members and three terms, and no counterexample; that search takes 42 s, so the tests
use smaller bounds.

## Final figures

These are in virtual time, so they do not depend on hardware and include no CPU cost. One-way delay
is uniform from 20 to 80 ms per datagram, a sync takes 1 ms, and groups have five members unless
stated.

```sh
SKYLEASE_RAFT_SEED_COUNT=20000 build/release/tests/raft/raft_test \
  --gtest_filter='Kills*:*Saturating*:*TwentyMegabytes*'
```

| Leader killed, 20,000 times each | Elected, ms: p50 / p99 / max | Ready, ms: p50 / p99 / max |
|---|---|---|
| No other fault | 428 / 477 / 503 | 524 / 585 / 612 |
| Three members | 429 / 491 / 534 | 525 / 604 / 652 |
| First successor dead | 513 / 567 / 589 | 622 / 689 / 722 |
| First successor restarting | 496 / 562 / 590 | 606 / 685 / 732 |
| 1% loss | 430 / 485 / 539 | 531 / 642 / 716 |
| 1% loss, first successor dead | 512 / 571 / 633 | 633 / 775 / 998 |
| Delay drawn per pair of members | 427 / 495 / 516 | 528 / 638 / 668 |
| The same, first successor dead | 521 / 582 / 597 | 644 / 733 / 753 |

| Saturating load of 1,200-byte entries | Entries/s | Datagrams per entry and follower |
|---|---|---|
| No loss | 30,057 | 1.002 |
| 1% loss | 15,521 | 1.014 |

In a group of three at 8,000 entries/s and 1% loss, a member with an empty disk installs a 20 MB
snapshot and is voting 1.55 s after its start.

## The resulting design

### Restarts and quorums

Only an explicit first start or a [split](growth.md#steps-of-a-split) creates a group. At a first start, member 0 leads term 1 at once. After any other
start a member draws a new *incarnation* and is *not voting*, because it cannot tell whether its disk
is old. A quorum, for an election or a commit, is one of two sets:

| Quorum | Condition |
|---|---|
| A majority of the group, all voting | In an election, the candidate is voting too |
| All members, voting or not | Every incarnation was known before the request was made, and fewer than a majority found their log missing or corrupt |

The second quorum recovers a group in which a majority has restarted: every member votes, so the winner has the most
up-to-date log. A restarted member becomes voting once its *barrier*, the first entry that the leader appended after seeing its
incarnation, is committed and synced on its own disk. It does not vote in that term.

`skylease status` says what a group without a leader waits for, and [operations.md](../docs/operations.md) has the remedies.

A forced [recovery](../docs/operations.md#recover) can lose committed entries, and continues in a term that no earlier entry has. A follower therefore acknowledges
no entry as synced until its last committed one matches the leader's log. If the two contradict each other, it discards its log and catches up.

### Replacing a member

A group has a fixed number of *slots*, and quorums count slots. The last membership in a replica's log is in force.
A new replica first catches up like a restarted one. The leader then commits a *joint* membership, in which the slot counts only
if both of its members do, and then one without the old member. One slot is joint at a time, so one failure at any step leaves a
quorum. The old member may be dead. If a restored log still has a member that the layout has removed, the successor takes its slot in the
election, which then needs all members.

### Elections

Elections use pre-vote and check-quorum. Members campaign in slot order, the previous leader last. Each slot has its own terms, so candidates never
share one. A leader plans from its election, and accepts proposals once it has applied an entry of its own term.
A drained member campaigns 300 ms later, and a drained leader resigns only to an undrained member that reaches a gateway.
[limits.hpp](../src/raft/limits.hpp) has the timeouts.

### Partial cuts

After a cut between two members, the only one that reaches a majority can have an older log than its voters, so that
nobody would win. A replica without a leader therefore sends each message a second time, through the other members in
turn.

### Entries and snapshots

Messages are the versioned datagrams of [raft.proto](../src/raft/raft.proto), with selective retransmission. A member takes
a snapshot when its log exceeds both the last snapshot's size and `snapshot_threshold_kib`; one of over 4 MiB must also halve the file. A slow or full disk delays only that
member's vote and acknowledgement, so a leader commits on its followers' disks.

### Verification of the log

`FaultSearchTest` checks the invariants under random overlapping faults, then heals the group and requires progress. `SKYLEASE_RAFT_FIRST_SEED` and `SKYLEASE_RAFT_SEED_COUNT` select the seeds.
The Spin models in `specs/` model the rules, not the code, and check only safety, exhaustively within small bounds. `specs/verify recovery` runs one. For each `WEAKEN_` variant, which removes a rule, Spin must find a counterexample.

### Damaged logs

A starting member keeps the records before the first invalid one and fetches the rest from the leader. Damage to the last appended record
looks like a torn write, and is tolerated as an old disk is. That includes a zeroed sector with its header, unless a later header follows. After other damage, or without a file, its log counts as lost until it has caught up.
