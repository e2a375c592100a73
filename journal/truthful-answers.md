# Wrong answers of the commands, the API and the dashboard

Each was reproduced on `a14b530` with the ring scenario of `tests/end_to_end`.

| Symptom | Cause | Chosen | Rejected |
|---|---|---|---|
| `status` serves without gateways, dead or cut | An idle access node sleeps with `serving` set | Require a synchronized gateway and, with admitted users, a serving node that has links | Probing while asleep costs CPU on every idle satellite |
| `explain --at` says "not admitted" | It used whole admitted epochs | Use the instants | |
| A rolling restart has periods without a quorum | The checker assumes 2 s to catch up; `restart` continues once the replica votes | The launcher records when it sees a replica vote. That only shortens excuses | Waiting 2 s per replica fits the product to the checker. Inferring a quorum from planned epochs hides short real losses |
| `export` and reports cover the last window | | Export segment by segment, oldest first, without the rows that a rotation repeats | Concatenated windows duplicate open links and grants. One joined reader per host loses the race with retention |
| `up` ignores an edited scenario | | Compare the loaded scenario with the stored one | The stored digest changes with each new field or default, and after `apply` |
| Grants are listed for 1 s after their expiry | The terminal keeps the link | Compare with the expiry at each query | |

## Streams

A closed stream kept its permit until its next heartbeat failed, and its watch on the terminal host for 5 s. Now it
waits on its socket, a new stream waits up to 0.5 s for a permit, and the host evicts the least recently polled watch.
The client bounds its own concurrency and polls while no stream is free.

| Failed calls of 1,000 | `a14b530` | Now |
|---|---|---|
| `wait_until`, sequential | 904 | 0 |
| `request_admission`, 16 threads | 793 | 0 |
| `request_admission`, 128 threads | 953 | 0 |
