# CPU time of access nodes, gateways and terminal hosts

At `baseline` these roles used 13.0 cores at full size. All figures are single real-time runs on a
32-core AMD EPYC virtual machine whose load average from other jobs was 50 to 90, so differences of
10% can be noise.

## Rooflines

The limits on that machine are 4.2 µs to send and receive a loopback datagram, 207 ns per dependent
cache miss and 5 ns per independent one. Rates and costs are those of the last row of the next table.

| Role | Work per second | Roofline, cores | Measured, cores |
|---|---|---|---|
| Access nodes | 89,000 datagrams sent and 50,000 received; 174,000 grants at an estimated 5 dependent misses | 0.47 | 4.93 |
| Gateways | 53,000 datagrams received and sent | 0.22 | 1.24 |
| Terminal hosts | 56,000 datagrams received and 18,000 sent; 518,000 reviews at an estimated 3 dependent misses | 0.48 | 2.32 |

The distance is mostly the cost of waking a process. An access node uses about 90 µs per wake-up. Its
profile is flat: 45% is in the kernel, and trivial functions that first touch a page rank beside
placement, which points to cold caches. History writes are 2.5%. Gateways spent 80% in the kernel. In
hosts, the three leading functions outside the kernel (22%) were the first readers of a terminal, its
links and its vehicle; compressing the history was under 1%.

## Changes

| Step | Scenario | Access nodes | Gateways | Hosts | Wake-ups of access nodes per second |
|---|---|---|---|---|---|
| `baseline` | `zanthe` | 6.49 | 2.15 | 4.34 | |
| 1 | `zanthe-faults` | 6.26 | 1.57 | 2.95 | 60,000 |
| 2 | `zanthe-faults`, dedicated copies | 4.93 | 1.24 | 2.32 | 55,000 |

Step 1 is several changes that were not measured separately:

- Gateways and hosts handle datagrams every 5 ms. Wake-ups of gateways fell from 31,000 to 8,600 per
  second, and those of hosts from 18,000 to 10,000.
- A time response waits out its delay at the gateway, and all hosts report and acknowledge at the same
  instants. Wake-ups of access nodes fell from 81,000 to 66,000 per second. These counts are from the
  first and last runs of [lateness.md](lateness.md).
- Hosts prefetch terminals in groups, cache clear-sky signals and use transparent huge pages. The three
  leading functions each fell below 2%.

Step 2 sends routine reports once per epoch instead of twice. Uplink datagrams fell by 28%. In a
simulation it cost 0.5% of the traffic, and raised the p99 wait of new demand from 320 to 390 ms. The
fall in CPU time exceeds that in wake-ups, so a part of it is probably noise.

Not tried: a second socket, so that plans and acknowledgements do not wake an access node. It would
move their processing to just before the maps, where lateness costs most.

## Load generator lag

Nine in ten steps with over 8 ms of lag start 60 to 80 ms into an epoch, when all access nodes place
and send their maps. Step 2 moved reports out of that window and let a host's timer precede queued
maps after 4 ms. No gain was visible: the p99.9 lag was 27.5 ms before and 36.7 ms after, both above the
limit of 20 ms, and both with the machine saturated by other jobs.

Running access nodes at nice 5 failed too, and was not kept: the p99.9 lag was 44.1 ms, and late maps
rose from 15,000 to 50,000. The three roles used 9.45 cores in that run, at load averages up to 134.

## The resulting design

### Wake-ups

A wake-up finds cold caches, and costs more than most messages. Senders therefore mark as *deferrable* the messages that need no reply
before the next maps: time responses, routine acknowledgements of maps, receipts of routine reports, and short plans without a tentative lease. The kernel steers
those to a second socket on the node's port, which the node reads whenever it wakes. It handles each with its clock at the message's
arrival time, so it decides as it would have then. Claims, uplinks, answers, fences and requests for a lost map wake it at once.

A node whose next timer is over an epoch away, or whose kernel lacks `SO_ATTACH_REUSEPORT_CBPF`, wakes for every message.
