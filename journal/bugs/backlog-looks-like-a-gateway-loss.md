# An access node behind a backlog announces that it has no gateway (open)

**Found by** the fault search: `known_failures/late_access_nodes_withdraw_a_floor`, where all access nodes share 3% of a core.

**Cause.** Replies to probes wait in the node's own queue, and time out there after 1 s. The node counts silent epochs meanwhile, and then ends all of its links.

**Tried.** None of these was kept, because each delays the detection of a real cut under load and still fails.

| Rule | Failed seeds | Remarks |
|---|---|---|
| None | 16 of 20 | 15 with `displaced_minimum` |
| Silence grows only as the queue advances | 8 of 20, 23 of 60 | Replies still time out |
| An epoch counts once its datagrams are handled | 26 of 60 | The same |
| No epoch counts behind a backlog of over 170 ms | 30 of 60 | Maps then expire instead, and 27 have `unadopted_claim` |

A disconnected node sheds load, so hiding the symptom prolongs the backlog. Terminals also repeat an unanswered claim every 50 ms to such a node. Slowing those repeats was not tried.
