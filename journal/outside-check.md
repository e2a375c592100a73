# The promises, checked from outside

A model that wrote none of the product listed what the brief and the manual promise, recorded what clients send and get during faults and operations, and compared the two.
No confirmed change was lost, no read was wrong, and no capacity was sold twice. The wrong answers were in the service records, in one rank, and in the verdicts of `check`.
In two runs that lacked CPU time, minimums in an overfull port broke the time limits.

## Method

[`tests/outside_check/run_outside_check.py`](../tests/outside_check/run_outside_check.py) starts five launchers on loopback addresses, with 20 to 80 ms between zones, 48 satellites and two regions.
Cluster and clients share three cores. They make about 60 calls per second, each on a random machine.

| Clients | What they do |
|---|---|
| 24 writers | Each owns one terminal, and changes its name, fleet, demand, position, itinerary, contract and bookings, or replaces it. A change is repeated under its key until its outcome is known, and one in five once more |
| 4 readers | Read those terminals. A counter in the name decides linearizability, because each terminal has one writer |
| 4 buyers | Book and cancel the capacity of one port, whose amount was measured first |
| An overfull port | Two residents and two booked ships of 70 Mbit/s, and 30 visitors that moved in before the ships |
| 16 unchanged minimums | With uplink minimums. Five follow booked itineraries across a region border, and one is on an outside host that runs the library's example |
| Observers | Grant, schedule and event streams, a fleet's token, and service records |

Each step is a fault or an operation under this load. The writers then pause, and every machine must show the confirmed state. `check` reads the history before a restore and at the end.
The steps kill, pause, cut, erase and revert a machine; crash all machines; kill leaders, a satellite and the whole registry; fill and slow disks; and run
`split`, a rolling upgrade, `restart`, `replace`, `apply`, `rotate-keys`, a join with `move`, and `backup` with `restore`. Earlier runs also overlapped a split, `apply`, a rotation and a join with the loss of leaders.

## Results

| Program | Steps | Calls | Violations in the record | `check` |
|---|---|---|---|---|
| c8d99eb3 | 13, and 9 with three restores | 23,036 and 15,603 | 77 and 154 totals of service records. One listing, whose next page the client did not read | Not run; no violation after the last restore |
| With the fixes of the records | 14, five of them overlapped | 29,862 | None | Failed falsely; see below |
| The same | 6, without the loss of a machine | 11,509 | None | Passed |
| 444241d0, with all fixes | All 19 | 33,853 | None in 121,767 comparisons | No double grant, stale term, version regression or overcommit. 6 of 14 windows failed promise 2, and one also promise 4 |
| The same, also overloaded | 6: a satellite, leaders, a split, the upgrade, two machines | 12,023 | None | 8 `unserved_minimum` in 1 of 10 windows |
| The same, with 0.2% of the CPU time stolen | The same 6 | 13,688 | None | No violation in 10 windows |

During the run with all steps the virtual machine was overloaded: shortly afterwards, 45% of the time of such three cores was stolen, and the 99th percentile of the hosts' lag was 28 to 49 ms in the failed windows without a pause.
`check` counted 24 `unserved_minimum`, 12 `displaced_minimum`, one `slow_restore` and one `lost_admission`. Except for that rank at a takeover, all printed examples are in the overfull port:
a minimum lost one epoch without a notice, or a visitor stayed suspended for 2 to 14 s beside spare units. In the examples read, those units were held by lower ranks, or spread over several satellites.
The lag was under 11 ms in the last run, which had no violation, and six runs of such a port on one machine without faults had none either. So late maps are the likely trigger.
No deterministic test shows the bug, and all 19 steps have not run on an idle machine.

## Promises

"Suite" marks a promise that this record does not exercise, and that only the project's own tests cover.

| Area | Promise | Result |
|---|---|---|
| Brief | No unit is granted twice, and stale terms are rejected | Kept, in schedule streams and by `check` |
| | An acknowledged minimum survives any single failure | No admission was dropped. **Broken** in the overfull port during a CPU shortage; see above |
| | Versions of a link only rise | Kept, also across restores |
| | A working grant follows a drop within 2 s | **Broken** once, for a visitor of the overfull port. A dead machine's customers wait for the takeover |
| | Overload is refused, never overcommitted | Kept |
| | 2 million users, storms and floods | Not tested here; see [performance](../docs/performance.md) |
| Customers | A confirmed change survives crashes and lost disks and machines | Kept |
| | Reads that are not stale are linearizable, and listings are complete | Kept. Broken after `recover --registry`, which is an open issue |
| | One key takes effect once; identifiers are not reused; deleted terminals get 404 | Kept |
| | Each customer ends with its last contract, served in both directions, and in one ledger | Kept |
| | A stream has every last state; a schedule stream has every epoch | Kept |
| | The Python client fails over | **Fixed** for tokens, enrolments and faults |
| | Backpressure, batches, HTTPS, limits of the server | Suite |
| Bookings | A confirmed creation, change or cancellation lasts | Kept |
| | Booked capacity is never sold twice, and never leaks | Kept |
| | A booked terminal is admitted in a full port, and outranks later arrivals | Kept |
| | A terminal follows its itinerary, and keeps its rank through a takeover | Position kept; rank **fixed** |
| | A refusal raises `BookingRefused` | **Fixed** for a refusal whose first response was lost |
| | Quotes agree with admissions | Kept for seven extreme contracts and a weak transmitter, on one machine |
| Records | Served, lost and unknown time add up, and bytes agree with them | **Fixed** for the seconds after a takeover |
| | An outage is one that happened | **Fixed** in three cases |
| | All machines have the same records, also after a loss or restore | Kept |
| Fleet tokens | A token reads only its fleet, on every machine | **Fixed** for the name after a sale |
| Outside hosts | The program follows takeovers, upgrades, moves, changes, `apply` and restores | Kept |
| Operations | A takeover costs a minimum under 5 s | Kept: 1.3 to 4.3 s by the records |
| | A rolling upgrade, split, join, rotation, `restart`, `replace` and `apply` interrupt no minimum | Kept, but up to 0.2 s in the CPU shortage, and 0.5 s in the overfull port. `drain host:NAME` times out while an overfull area needs that machine's satellites |
| | `restart` and `replace` keep every quorum, also when started on three machines at once | Kept |
| | A backup has every confirmed change | Kept |
| | A copied directory starts | **Fixed** for a copy without symbolic links |
| | Upgrades from earlier releases, retention, systemd, packages, dashboard, alerts | Suite |
| `check` | It reports only promises that were broken | **Fixed** in five cases; one is open |
| Input | Lists of users with uplink rates and types are read, or refused with the cause | Kept: of 69 variants of a list and 17 headers, none was misread silently |

## Findings

| Symptom | Cause | Change |
|---|---|---|
| A terminal that was deleted 1 s before a crash had an outage of 11.5 s | Its last record lacked the end, and the downtime was charged until the next tenure | That time is unknown |
| 8 s of service on a full disk became `platform_down` after a crash | The downtime began at the last state that could be stored | The lock file's modification time continues it |
| A machine that returned with an older directory added 3.5 s to an outage | The same, from that directory | Later service records refute the downtime |
| Totals lacked up to 6 s after each takeover | A tenure without a record of the terminal counted as its release | A tenure states when its records are due |
| A fleet's token saw the name that the buyer gave a sold terminal | Records took the name 2 s late | The name is kept per fleet |
| A rolling upgrade ranked a ship behind later arrivals, long after its itinerary had ended | The new instance dated the last entry by its own start | It finds that step in the itinerary |
| `check` reported nearly all customers as unserved | [It dropped restated positions](bugs/check-loses-restated-positions.md) | |
| `check` saw spare units, and ranks that fell without a move, before a machine's replacement | The users of the lost history counted as absent | Such a window is invalid, and such a rank is not judged |
| `check` reported displacements at 3 of 5 crashes of a machine | It dated the crash 240 ms before the links' timeout, which was 1.2 s | The end of the last grants selects the timeout |
| `check` reported a lost admission after a release | Another instance had recorded the release, outside the window | A gap in the sequence numbers at a takeover excuses it, as for ranks |
| `check` reported a lower rank just before a deletion | An itinerary announces its next tile 2 s ahead | A rank that never applied is not judged |

The first attempt at the fourth row showed up to 35 s as unknown after every takeover. The simulator's search rejected it, because released terminals gained that time too.

The record alone found only that row. The client's view was right throughout, so the others came from reading `check`'s examples instead of only its safety counters,
from comparing the outside program's losses with its records, and from single probes on one machine.

Two more issues are open. After `recover --registry`, hosts still serve the rows that it lost. And in three runs, `check` reported one lower rank at a takeover, twice for a terminal with bookings; the registry's search has such seeds.

## Not tested

Power loss with unsynced writes, partitions that no launcher injected, more than about 100 customers, cells, backhaul limits, and runs of over 11 minutes.
