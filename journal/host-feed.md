# The feed of rows to terminal hosts, under load

## Problem

A host read at most 1,000 rows per round trip, which is about 7,000 per second at 20 to 80 ms, and the registry accepted more. The backlog then grew without bound, so
[no standby became ready](bugs/no-takeover-under-write-load.md), and [a row that changed often was never sent](bugs/host-feed-starves-busy-rows.md).

## Options

| Option | Result |
|---|---|
| Order the feed by each row's first unsent change | Not built. No row starves, but the lag is still the whole table, and no page is complete, so no lease is granted |
| Larger pages alone | Not built alone: it only moves the limit, and a page holds about 80 rows with bookings |
| Stop all writers while an instance lags | Not built: a new standby would stop a large host's changes until it has read everything |
| **Pages of up to 8,000 rows, and a window of two pages per instance** | An incomplete page returns half of its size to the writers, so the backlog shrinks by at least half of the feed's rate |

The window counts rows and bytes, both committed and proposed. It applies per host, and only to instances that have polled within 1 s. Assignments, decisions and bookings are never throttled.

A host applies 1,000 rows between two timer calls. It does not poll meanwhile, so after 300 ms it drops the rest of a page, and asks for smaller ones.

## What failed

- `OverloadedHostTest` failed in 5 of 6 seeds. My first guess was that a large page delayed the report of the overload; dropping the rest of a slow page did not change the result.
  The report in fact came earlier than before. One timely poll of a host with 2% of a core then released 3,400 waiting requests at once. A sustained overload now counts for as long again.
- The simulator's `erase_disk` leaves a host's second log, so no search had ever started a host without its rows.

## Measured

Three launchers on six shared cores, 20 to 80 ms, 50,000 customers on one host, and 10,000 writes per second. One run each; the earlier figures are the testers'.

| | Before | After |
|---|---|---|
| Outage of a minimum when its machine, which also leads the registry, is killed | 38 s, until the load ended | 2.0 s in its record; served again after 2.7 s |
| Answer to a request of a customer that changes once per second | Over 30 s | 0.8 s |
| Links at that customer's new position | Over 30 s | 0.2 s |
| Outage when the machine returns at once with an empty disk, without load | 7.3 s | 2.0 s |

With writers that offered 60,000 changes per second on five cores, 23,500 per second were confirmed across the kill, and the recorded outage was also 2.0 s.
`HostFeedTest` keeps 20,000 changes in flight, which is more than the cluster accepts.

## Every message with a variable size

A call or reply can have 1.35 MB, and a Raft entry 1,200 bytes. Both limits are assertions.

| Message | Bound | Largest |
|---|---|---|
| Page and push of rows | 640 KiB and one row, by `CustomerTable::read_feed`. Pushes [had none](bugs/push-of-large-rows-aborts-registry.md) | Tested with rows of 8 bookings of 64 waypoints |
| Call with changes | 500 changes of at most 1,000 bytes | 0.5 MB |
| Its reply; a listing; live states | 1,000 snapshots, which have no bookings or itinerary | Under 1 MB |
| Page of bookings | 48,000 bytes and one booking | |
| Entry with a change or a booking | Validated at 1,000 and 1,100 bytes before it is proposed | An itinerary has up to about 920 bytes; `test_change_deadlines.py` commits one of 64 waypoints across the antimeridian |
| Entries with charges, or with a part of the specification | Split by bytes | |
| Measured requests; a region's answers; scans; imports | 1,000 or 2,000 rows of a fixed size, or with two labels of 128 bytes | Under 0.5 MB |
| Charges, verdicts and inquiries | 1,000 or 5,000 rows of a fixed size | Under 0.2 MB |
| Slices of the specification | 96 KiB | |
| Page for an outside host | 200 rows without bookings, and 32 KiB of the network | Under 0.2 MB |

Rows that name no test were bounded by reading.
