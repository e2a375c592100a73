# Release checks: stored data, upgrades, old bugs and the package

The formats had changed several times since anyone had opened a real directory of an earlier release. Every rolling upgrade so far had gone from a program to itself.
All runs used one to three cores of a busy 32-core machine.

## Stored data

`tests/end_to_end/check_earlier_release.py` lets the earlier program write a cluster, and then opens its history, its directories and its backups. It compares each terminal, the regions, the applied gateway,
and every closed row of seven exported tables. After each start, a new minimum must be admitted, and `check` must find no violation of safety.

| Release | Has, beside an `apply` and a pool of terminals | One machine | Three machines |
|---|---|---|---|
| a14b530 | Nothing more. Its backup is the `before-upgrade/` of the new program | Whole | Whole |
| 1433075 | The same | Whole | Whole |
| 918e892 | Customers, a split, backups | Whole | Whole |
| 701d347 | The same | Whole | Whole |
| ef176245 | The same, in the registry | Whole | Whole |
| 28c99c20 | The same, with one backup for all machines | Whole | Whole |
| c8d99eb3 | Also an uplink minimum, a booking and service records | Whole | Whole |

Each case ran against c8d99eb3 and against 49affbe2. Each machine has six terminals, and the script does not compare ranks.

## Upgrades and a lost registry

`benchmarks/measure_takeover.py`, with the cluster of [takeover](takeover.md#measurements). Eight writers now alternate between a change and a creation, because a later change would hide a lost one.

| Event | Runs | Lost epochs of 1,000 minimums | Lost creations | Longest wait of a writer |
|---|---|---|---|---|
| Rolling, 28c99c20 to c8d99eb3 | 3, the first with one writer | 0 | 0 of 439 | 1.0 s |
| Rolling, c8d99eb3 to 49affbe2 | 2 | 0 | 0 of 526 | 1.0 s |
| Rolling, c8d99eb3 to 74fa52c8 | 9 | 0 in three runs; in the others, 5 to 219 minimums lost at most 0.1 s at a time | 0 of 3,311 | 1.3 s; see below |
| No registry for 10 minutes, at c8d99eb3 | 1 | 0 at the leader's kill; 2,600 at the machine's restart | 0 of 76 | The outage |

The runs with 74fa52c8 had load averages of up to 170 around them. Whether that or the program cost the epochs was not traced. In the first five, a writer's client knew one machine, and in four of them
repeated a change at its closed port for 10 s. The writers now have every machine's address, and the ports are fixed.

The last run has an availability of **99.957%, and misses the target of 99.99%**. The 200 minimums of the restarted machine lost 1.3 s each, and the other 800 nothing. No standby may take over without the registry,
so with five machines the target needs a restart within 0.3 s. That run also showed that [`check` lost the positions of customers](bugs/check-loses-restated-positions.md).

## Reproductions of earlier bugs

Model testers wrote 152 scripts for the bugs of 918e892 and 701d347. They ran against c8d99eb3, up to five at once on three cores. Those that did not pass ran again, some against later commits.

| Result | Scripts |
|---|---|
| The bug does not show | 130 |
| The same, once the script had two cores alone, or its full 10 minutes | 4 |
| The same, after a change of its set-up | 12 |
| The trigger no longer exists, or the script did not run; a test keeps the promise | 4 |
| The bug shows | 2 |

Each passed once, which proves little for a race. The 130 were not audited for conditions that can no longer become true.

| Case | Change of the set-up |
|---|---|
| A restored Raft log lacks an admission, or has a released one (2) | A region's `user_count` can be null |
| A machine joins while an added one leads, also after `--customer-hosts` (2) | `drain` now keeps a quorum, so kills move the leader |
| Adding satellites again cancels their retirement | The retirement needs `--force` |
| A node retires during `restart` | A later epoch, since `apply` now takes seconds to test the change |
| The leader crashes during a move | The kill follows the command by 50 to 250 ms, since the region's log no longer has the change |
| A returning terminal requests in a full area | The area is filled until a further burst is refused. The first run had room left after 209 minimums, the second none after 213; the cause was not traced |
| A silent, empty host hides the availability alert | Creations are spread over the hosts, so those of one host are deleted first |
| Fixed customers keep their rank over a restart | 17 s more for the start of 1,200 satellites |
| A minimum on two beams hands over | Four seeds instead of eight, two at a time: 665 handovers |
| A stream keeps `suspended` | A client timeout of 120 s and three rounds instead of five; see below |

| Case | Why the script does not apply | Test |
|---|---|---|
| A failed snapshot keeps the disk full | On a full disk the registry confirms no change | `DiskTest.FailedReplacementLeavesNoTemporaryFile` |
| A full disk causes a snapshot in every epoch | The same | `TerminalStoreTest.RepairsTheLogAfterAFailedWrite` |
| One host's backoff delays another host | A damaged log no longer stops a host | `test_failing_terminal_host_delays_no_other_host` |
| A starved region loses admissions | Not run: it needs eight idle cores | The replay of `tests/fault_search/cases/starved-region.toml` |

| Still shows | Figure |
|---|---|
| Rain over 26,500 minimums of one host | 386 `unserved_minimum` and 660 `displaced_minimum` on two cores. `known_issues/test_rain_shortage.py` has it |
| [Deleted customers keep memory](bugs/deleted-terminals-keep-memory.md) | 200,000 leave 56 MiB, against the script's limit of 50. It was 250 MiB at first, 49 at 28c99c20 and 68 to 76 at c8d99eb3 |

**Responses wait for forecasts.** The stream's script moves 5,000 minimums to random tiles under a ring of 48 satellites. Each batch of 1,000 then took 12 to 57 s, while the launcher used most of a core.
Its stacks show the [forecast of `unprotected`](protection-forecasts-stall-reads.md), which has no shortcut for tiles with at most four satellites in view. My first guess, the registry's own forecast, explains only the slow admissions before the moves.
Nothing was lost, but the Python client gives up after 10 s. This is open: an answer without the forecast would need a third value of `unprotected`.

## Package

At afd2afa4, and at 49affbe2 with unity builds, `git clone file://...`, `make run` and `make package` succeeded. The demo kept all promises from the clone, and from the unpacked package in another directory.
At 49affbe2 the clone was moved away first, the package's Python client and dashboard answered too, and the demo also passed after `apt-get install`.
