# The process runtime

About 1,500 processes have to meet a deadline every 100 ms on one machine, with injected delay and
authenticated datagrams. All figures are from 32-core AMD EPYC virtual machines.

## CPU affinity

The first full-size runs collapsed 4 to 6 s into the admission burst: grant maps came late, links
timed out, and the repair work made the next maps late. Other jobs were using the machine, and that
was the first explanation. But `/proc/PID/schedstat` showed 28 nodes waiting in run queues on average
while 17 cores were idle, so the kernel was not spreading the wake-ups. This kernel is configured
to pack tasks onto few virtual CPUs; the gain on other kernels is not measured.

`zanthe.toml` cut to 26 s (no faults) at commit 6f8cbd1, on an otherwise idle machine, in three
alternating rounds, with the affinity set from outside:

| CPUs per node | Passed | Availability from 20 s | Lost links | Cores |
|---|---|---|---|---|
| All 32 | 0 of 3 | 99.995%, 63.6%, 73.5% | 2.7, 14.1, 9.4 million | 21.5, 25.4, 25.3 |
| 1 | 0 of 3 | 90.4%, 99.95%, 99.83% | 2.3, 0.5, 0.6 million | 20.3, 16.9, 18.1 |
| 4 | 3 of 3 | 99.996% each | 823, 24,636, 826 | 16.4, 18.0, 16.2 |

With one CPU per node, a node cannot move away from a leader's planning pass. Groups of four are the
default; other sizes were not tried. Affinity only avoids the trigger: once CPU time is short, the
overload can still sustain itself.

With the groups built in (commit 9b7f689, which also has other changes), the whole scenario passed
on seeds 1 to 3; `docs/running.md` has the figures. Access nodes take 5.1 to 5.6 cores, which misses
the aim of 4. A profile of an overloaded run put about 40% of their time in the kernel.

## Where a delayed datagram waits

A queue at the sender dies with it, which removes exactly the late plans of a killed leader that
fencing exists for. A central delay process would double the UDP traffic. So the header carries an
arrival time, and the receiver queues the datagram. Two refinements:

- A queued datagram costs a second wake-up. Gateways and terminal hosts wake every millisecond
  anyway, so they do the waiting in both directions, and access nodes receive only due datagrams.
  This was not measured by itself. Access nodes run about 6 loop iterations per epoch.
- A datagram held for seconds must also survive a restart of its receiver, so the launcher keeps it.

The node loop uses `ppoll`, `recvmmsg` and `sendmmsg` directly, because Asio has no batched socket
calls. The launcher uses Asio.

## Timers against messages

The first rule let waiting messages defer a due timer by 2 ms. Overloaded terminal hosts then
dropped 97,000 to 130,000 datagrams from full queues in 30 s. The rule is now that messages which
arrived before the timer come first, for at most 15 ms, or 100 ms after a stall. This did not end
the collapse, and its own gain was not measured; it stays because it is closer to the simulator's order of events.

## The authentication tag

libsodium 1.0.18, nanoseconds per tag, one run of 100,000 tags each on a shared machine:

| Bytes | SipHash-2-4-128 | XChaCha20-Poly1305 | BLAKE2b | HMAC-SHA-256 |
|---|---|---|---|---|
| 100 | 62 | 606 | 633 | 2,093 |
| 400 | 191 | 767 | 1,414 | 3,786 |
| 1,420 | 648 | 1,396 | 3,507 | 9,245 |

BLAKE2b was written first, since Python's standard library has it. SipHash is 5 to 10 times faster,
and unlike Poly1305 or GMAC it needs no nonce, so a sequence number repeated after a restart cannot
expose a key.

A sliding replay window would discard held datagrams in the transport, and stale plans would never
reach the fence that is under test. The filter therefore stores ranges of seen numbers.

## Memory and start-up

Starting 1,431 processes takes 0.7 to 1.0 s with `vfork`. The 1,305 access nodes of an overloaded
full-size run had a mean PSS of 1.3 to 1.4 MiB; one ground cell had 944 KiB of private memory, of which
about 270 KiB were relocations and data of the program and its libraries.

`peak_memory_mib` adds each process's anonymous resident size, sampled every 2 s from `statm`, to its
file-backed PSS, read once. Reading the full PSS on every sample would walk page tables under each
node's memory-map lock.

## The resulting design

### Several launchers

Time 0 is 2 s after the last node has loaded its files. Before its nodes start, each launcher adopts the time of the first machine that answers. The remaining error adds to the injected delay and to history timestamps;
`hosts` in `metrics.json` has the measured offsets. A machine that rejoins a run records the time without a launcher as a `kill` of each of its nodes. Raft logs are synced and history files are not, so a power loss can
remove the machine's latest `plans` and `epochs` rows.
