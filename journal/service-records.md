# Service records

**Problem.** Nobody could tell a customer its availability or bytes for a month. Only `check` knew, from a history that is deleted after hours and takes minutes to read.
The records must agree with `check` to one epoch per outage and 0.1% of the bytes, survive a machine, and count no epoch twice when two instances of a host overlap.

## Metering

| Option | Result |
|---|---|
| Run the checker on each history segment | Exact, but it needs every machine's files and the true faults, and costs more than the hosts themselves. Not built |
| Extend `ServiceMeter` | It judges the *next* epoch at a review, and learns of a dead node only when the map is overdue. It has no bytes. Not built |
| Sample every terminal in every epoch | Estimated at 0.1 cores per 50,000 customers, on the thread with the deadlines. Not built |
| Collect ended grants, and settle each epoch 2 s later against what the maps showed | Chosen |

A grant of a minimum lasts 3 epochs, but `check` voids it when its node dies. So the meter counts epoch k only once the map for k + 1 has arrived, which the node sent during k.
A node dies at some time between two maps, and `check` loses the whole epoch of the death: in 40% of the kills the meter is one epoch late, and nothing that a terminal receives shows which.

That is the limit of the bytes' accuracy. The first test had 24 customers under one satellite and 7 faults in 32 s, each of which hit most of them: the error was 0 to +0.47%.
With 96 customers around the ring and the same faults, it is -0.04 to +0.05% over 60 seeds, and -0.02 to +0.06% in each direction over 40 seeds with uplink minimums and traffic. CI has the first as an expected failure: 18 of 30 seeds exceed 0.1%, and the worst has 0.51%. A beacon on every node would halve the interval.

In 15 of 60 seeds with planned takeovers, one outage is wrong by more than 1 epoch, because its terminal changed just before the takeover. CI has seed 0 as an expected failure.

Wrong guesses that the comparison found:

- A minimum was owed until the answer to a request for a lower one. `check` stops at the request, up to 9 epochs earlier. Stopping when the terminal *wants* to ask was wrong too, by 5 epochs in a tunnel; it is the transmission.
- A host that is cut off blamed `access_node_failure`. The registry's evidence of its silence now has precedence.

Open: if a terminal is moved or its terms change within 1.5 s before a planned takeover, only one instance applies that, and the 4 epochs of overlap can be wrong. The test allows exactly those.

## Storage

| Option | Result |
|---|---|
| Counters per day in the registry's log | 50,000 customers would add 1,700 entries per second, and counters cannot be corrected when a superseded instance reports late |
| A second Raft group | Records need no order: each has one writer, and only grows |
| Intervals in SQLite, merged by version vectors | Chosen. Reads resolve overlaps, so the order of arrival does not matter, and a repeated batch changes nothing |

A record holds one terminal's day, so a month is 31 rows. The table is in order of insertion, not by terminal: today's rows then share pages, where a key by terminal would dirty 4 KiB per update.

What was owed, and to whom, comes from the registry: see [owed-service.md](owed-service.md). A gap between records is not assumed to be downtime, because a restored backup has the same gap. Downtime needs a witness: the launcher's stored last time, a stopped process, or the registry.

| Read of 31 days, 1,000 terminals, 396 days stored (88 MB) | Time |
|---|---|
| JSON | 0.06 to 0.11 s |
| CSV of days | 0.08 to 0.16 s |
| CSV of 310,000 outages | 1.04 to 1.39 s with `date::format`; 0.50 to 0.85 s with `fmt` |

With 20,000 customers on two hosts, a fifth with a minimum, the hosts went from 0.076 to 0.087 cores and from 44 to 53 MiB, and the launcher from 0.005 to 0.010 cores.
A host without external terminals installs no observer, and a cluster without customers creates no file.

**What stands in the way.** Every machine stores every record: 1,000,000 customers would be 33,000 updates per second and 88 GB on each. Beyond that, records need a subset of machines and forwarded reads.

## The resulting design

### Metering and replication

Each terminal host meters an epoch 2 s after it, once the grant maps have shown whether the access nodes worked. It reports each terminal every second, or with 3,000 or more
every 30 s. Its launcher stores the [records](../src/customer/usage.proto) in `usage/records.sqlite`, and exchanges changes with a random other machine every second.
So each machine of `up` has all records and answers alone, and an empty or damaged file is refilled. Under `run`, a machine has only those of its own hosts.

| Event | Result |
|---|---|
| A machine is lost | Up to 35 s of its customers' records become unknown. From the host's last poll of the registry until the [takeover](../docs/machines.md#takeover) is `platform_down` |
| Two instances of a host overlap | An epoch is served if either served it. Otherwise the higher assignment decides. Neither an epoch nor its bytes count twice |
| `down`, or a crash | The time until the next `up` becomes `platform_down` |
| `restore` | A [backup](../docs/operations.md#backup-and-restore) has the records. The time since it is unknown, unless another machine has later ones |
| The disk is full or hangs | The hosts keep up to 500,000 records in memory, and the launcher logs a warning |

`backup` needs room for a copy of the file in `TMPDIR`. One request reads at most 4,000,000 days of terminals, or 256 MiB of CSV.

### Accuracy and cost

On a shared 32-core virtual machine:

| Measure | Result | Command |
|---|---|---|
| An outage against `check`, with kills, pauses, cuts, fades and drains | Within 1 epoch; 4 more if the terminal's position or terms change during a planned takeover | `registry_test --gtest_filter='*Usage*'`, 40 seeds |
| Bytes in each direction against `check`, with a satellite fault every 3 s | Within 0.06% for 96 terminals around a ring, but up to 0.51% for 24 under one satellite. A fault can misplace one epoch of the terminals that it hits | The same |
| A month of 1,000 terminals with 10 outages a day | 0.1 s as JSON, 0.2 s as CSV, 0.9 s for all 310,000 outages | `benchmarks/read_usage.py` |
| Disk, on each machine | 220 bytes per terminal and day | The same |
| CPU and memory of hosts and launcher, for 20,000 customers | 0.02 cores and 11 MiB more | `/proc` |
