# A queued move lowers a rank after a takeover

The first long registry search failed 58 of 3,360 tests (420 seeds). About a third were a `lost_admission` with one cause.

A paused instance of a customer host resumes with rows from the registry in its queue. It applies them before it learns of its successor, and dates each move from that instant.
The date stayed in its cache, and lowered the customer's rank when the instance served again, up to 11 s later in these seeds. The earlier fix, that a superseded instance only stores rows, begins too late for them.

| Option | Verdict |
|---|---|
| Date every late move from its commit | Rejected: without a takeover, the terminal really arrives late, and would outrank users that came meanwhile |
| Remember the commit's epoch of each late move, and restore it on learning of a successor | Built. The successor has used that epoch |

`QueuedMoveTest` pins three of the seeds.
