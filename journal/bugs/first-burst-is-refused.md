# The first burst in an empty area got false refusals

- **Found by** an independent model tester: 6 to 13 of 30 minimums got `no_capacity` where 35 fit, in 9 of 12 runs.
- **Cause.** The first two nodes to connect got all reservations, and rejected the excess. The planner had no other node yet, so it used up all three attempts on them within 0.4 s.
- **Invariant and fix.** A rejection shows a lack of capacity only if the planner could choose among all nodes in view. After one, it waits for unreachable nodes, as it does for a missing link.
  On real processes, 0 of 6 bursts had a refusal, against 2 of 3.
- **Cost.** A rejected reservation waits until 1.1 s after its start while a satellite in view is down.
- **Test.** `PlannerTest.RejectedReservationWaitsForUnreachableNodes`. A first test, with a burst in a simulated cluster, passed without the fix and was dropped.
