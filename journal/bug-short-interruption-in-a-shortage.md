# A short interruption gives waiters no unit

**Found by** the fault search. After a cut of 105 ms, 44 suspended users of that node got no unit within 2 s: `slow_restore`. It is open.

**Why neither known fix works.**

- *Detection.* A cut between two probes loses no message, so no node can tell that run from one without the cut. Faster probes only
  shorten the cuts that stay hidden. A cut that loses a probe looks like a lossy relay, where a first unit would preempt a minimum for a user
  whose link did not drop.
- *Rotation.* Giving every waiter a unit in every 2 s needs one free unit per 20 waiters. Floors can leave none, so the units would come from minimums.

Rotation would help where enough units are left. It was not built.

**Test.** `known_failures/short_interruption_in_a_shortage`, an expected failure.
