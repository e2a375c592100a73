# Leaders that were cut off from each other admitted the same capacity

- **Found by** a model reviewer. After 1 s of a cut between two regions' replicas, each side admitted a whole area: 21 and 21 minimums where 22 to 26 fit.
- **Cause.** A leader took a silent neighbour for leaderless, and went on without the lock.
- **The conflict.** A leader that hears nothing sees the same whether its neighbour is dead or is admitting behind a cut. So it either blocks beside a dead neighbour, or admits too much beside a live one. Only further evidence helps.
- **Invariant.** Two leaders that can reserve units at one access node can exchange the lock through it. So a leader may go on without the lock only if no access node relays a reply, and every access node over the tile answers this leader.
- **Fix.** `BorderRouter` repeats an unanswered request through three access nodes per epoch, in turn. Replies and loads return the same way. If the neighbour stays silent and so does an access node over the tile, the two cases remain indistinguishable, and requests get `commit_timeout`.
- **Cost.** That answer also occurs while a neighbour has no leader and an access node over the tile is down. Beside a leaderless neighbour, the first request in an area without sessions can get it once. Older access nodes count the new message as malformed. An access node's credential can now forge border loads.
- **Limits.** Admissions of the last epochs before a neighbour fails can be unpublished. In its 1 s, a request tries about 24 access nodes, so it can miss the only one that reaches both leaders.
  `known_issues/test_unknown_border_loads.py` shows both: a cell admits 58 and 59 minimums instead of 52 and 53, because its own reservations then use up the fade margin.
  Relaying through every access node at once was not built: a new leader asks every region, so correlated failovers would cost regions times access nodes in datagrams.
- **A lead that led nowhere.** A lock holder ignores a neighbour with a lower term, but `restore` and `recover` both raise the term above all earlier ones (read, not run).
- **Tests.** `test_partitioned_border.py`, and four tests of `BorderLoadTest` with cuts between the regions, from gateways and from access nodes. `ServiceTest.TwoRegionsCannotSpendTheSameFailureHeadroom` had required over 10 admissions on each side, which only the bug made certain. It now limits their sum; a model reviewer accepted that.
