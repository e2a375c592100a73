# A short interruption gave waiters no unit (partly fixed)

**Found by** the fault search. After a cut of 105 ms, 43 suspended users of that node got no unit within 2 s: `slow_restore`.

**Cause.** The cut lost one probe, and the node announced `probe_missed`. That also happens on a lossy relay, so it starts no
recovery, whose first unit could preempt a minimum. The missing invariant is that a possible drop gets a unit wherever that costs no minimum.

**Fix.** After a missed probe, a waiter claims one free unit at its own rank, and releases it once it has worked. Leftover units so rotate
among those waiters. A floor of the kind `first_unit` was rejected, because its rank would make a later claim preempt one more minimum.

**Tests.** `Floors.WaiterClaimsOneFreeUnitAfterAMissedProbeAndReleasesIt`, and the unchanged `short_interruption_in_a_shortage`.

**Not fixed.** A cut between two probes loses no message, so no node can tell that run from one without the cut. Faster probes only
shorten the cuts that stay hidden. Giving every waiter a unit in every 2 s needs one free unit per 20 waiters, and floors can leave none.

**A hold on a reordering relay** was open then, and has [a fix](recoveries-that-never-started.md). After a hold of 319 ms, idle users get no unit in 14 of 41 seeds of `known_failures/hold_on_a_reordering_relay`.
Every probe is answered in the end. Measuring the silence in `detect_past_cut` without late replies also gave 14. A threshold below 300 ms is untried, because
one lost probe could then start the recovery of all users of a node.

**Further seeds** have the same cause, by their histories: `several` 5182, 5238 and 5298, and `single` 5500053. Each has a cut or hold of 63 to 123 ms,
after which no recovery starts. In 5238 and 5500053 the user then waits for a turn in a shortage.
In 5182 its new demand waits 0.6 s for a plan.
