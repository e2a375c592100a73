# Reservations never completed on a lossy relay

- **Found by** the fault search, `single` seed 5214. With 5% loss and 20% reordering, thousands of minimums got only `commit_timeout` for over 20 s.
  918e892 answered 425 to 1,256 of them with a false refusal instead.
- **Cause.** A node counts as unresponsive after 330 ms, and a reordered datagram delays its stream by 500 ms. The planner then moved every reservation of that node,
  with its confirmed links, to other nodes. That repeated until the reservation expired: 66,000 to 95,000 times in a run with 11,096 minimums.
- **Invariant and fix.** A reservation is not abandoned while its confirmation can still be in transit. It stays for 0.9 s after it was planned.
  With four run seeds, all 15,794 users are admitted and at most 2 reservations expire.
- **Cost.** A reservation on a node that has really failed moves after 0.9 s instead of 0.4 s.
- **Failed attempt.** The same runs hand leadership over 2 to 5 times, for nodes that are merely late. Requiring 750 ms of evidence ended the handovers,
  but left 1,202 to 3,846 users undecided, and would delay needed handovers. It was dropped, so those handovers remain.
- **Test.** `PlannerTest.KeepsAReservationWhoseConfirmationIsLate`.
