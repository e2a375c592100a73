# Waiting minimums saturated their host

**Found by** an independent model tester. Rain over 26,500 minimums of 16 kbit/s on one host left about 14,000 waiting. The host used
a whole core, and the run had `unserved_minimum` and `displaced_minimum`. The simulator charges nothing for computation, and passed.

**Cause.** The missing invariant is that a waiter causes bounded work while its inputs do not change.

| Work | Fix |
|---|---|
| A link below CQI 4 was reviewed in every epoch | Its horizon follows from its best single beam |
| Every review made a failed search run again | It runs again if the tile, loss, terms or floors change, or after 0.3 to 1.5 s |
| A failure ruled out only searches with equal CQIs | It rules out lower ranks with no lower loss |
| Served terminals searched in every round | A secured search ends. One that waits for its last epoch runs once per map |
| No review ran during a round, so offers stayed unconfirmed and notices were late | Slices alternate, and notices precede both |

**Result.** The bug is only partly fixed. With other jobs on the machine, the host's load in the tester's scenario fell from 0.92 to
0.47 cores, and violations from 9,393 and 964 to 145 and 257, before slices alternated. A variant of it had 417 and 1, and 560 and 278, in two runs of the final
code. The first searches of the rain still take about 0.7 s. The remaining examples of `unserved_minimum` count other waiters' first
units as spare, in addition to the epochs of that onset.

**Retention behind a backlog.** Most remaining `displaced_minimum` had one cause: a new copy carried the minimum for one epoch, and ended before the
terminal's review could retain it. Units that a map adds outside a floor are now retained ahead of all reviews and searches. The test shows that in virtual time, but real
processes on four shared cores showed no gain beyond their noise: 4 to 791 `displaced_minimum` in five runs before, and 1 to 799 in nine after, with up to 2,850
`unserved_minimum`. In three traces of the rest, a late map interrupted the floor while a copy carried the minimum. First units of users that lose a link also count as spare. The test is `BacklogTest.CopyThatCarriesAMinimumIsRetainedAheadOfABacklog`.

On a separate 32-core machine, nine runs without that retention had 0 to 7,923 `displaced_minimum` and up to 454 `unserved_minimum`; the six worst ran while the virtual CPUs waited for their host.
Nine alternating runs with it had up to 553 and 132. Of four earlier runs with it, two had no violation, and two had 4,526 and 5,470 `displaced_minimum`. The result follows the machine's noise, and shows no certain gain.

**Failed attempt.** Letting searches wait up to 200 ms for reviews gave 3,704 `unserved_minimum` in one run. They wait 40 ms.

**Test.** `BacklogTest`. `known_issues/test_rain_shortage.py` shows what remains.

**A later trace.** With faster reviews, one valid run on 3 cores had 205 `unserved_minimum` and 190 `displaced_minimum`. No fix was tried. The listed examples have three causes:

- A planned floor was offered, worked for one or two epochs, and ended. It had probably been preempted while its confirmation waited for a review.
- A floor of 8 units was preempted, but higher ranks then held only 9,992 units of its beam.
- A minimum of 16 kbit/s needs only 4 units. The first units of four lower ranks that had lost a link therefore counted as spare capacity for every waiter. Faster searches would not change that.
