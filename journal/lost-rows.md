# Rows that the registry has lost

**Problem.** `recover --registry` and `restore` can continue from a log that is older than a terminal host's cache. The host read all rows of the new history again, but kept the others, and served and listed them as current.

| Option | Result |
|---|---|
| Release such customers, and list them | It ends confirmed minimums of which a copy exists, and a lost enrolment would end an outside program. Not built |
| Take the registry's snapshot last in a backup | It covers no `recover`, and the registry would then be ahead of the ledgers. Not built |
| Remember at the host that its cursor was discarded | That needs a field in the host's log, and misses the rows that an earlier release has already kept. Not built |
| Compare the row counts with every complete page, and import | Chosen |

## The resulting design

Rows are never removed, so a cache that has every row of the registry differs from it exactly if it has more. A complete page states the host's row count.
An instance with more reads its feed once more, and its polls then carry the rows that did not come, 128 KiB at a time, until they return by the feed. Meanwhile it serves them, and takes no read lease.

Instances can have different versions of a row. The leader [takes the newest](bugs/recovery-revives-deleted-customers.md), and so waits for each instance that has been silent for less than 4 s.

The leader imports them with the operation of the upgrade's import, so the log has no new format. It first waits until its earlier proposals are applied, and accepts no name until the import is.

| Part of a lost row | After the import |
|---|---|
| Position, terms, demand, fleet, enrolment | Kept. The [audit](registry-customers.md#repairs) then reconciles the ledgers, so a full area can refuse the minimum |
| Name | Kept, unless another terminal has it |
| Bookings | Removed, because their capacity can have been sold again |
| Itinerary | Kept, unless the row then exceeds a Raft entry |

The leader logs each part that it removes. While an instance can have lost rows, the leader answers with a temporary error to names, to creations and enrolments on its host, and to reads and changes of absent users there.
That holds from a poll with a discarded cursor until the import ends. In the first term after a recovery it also holds for instances that have not polled, for at most 2 s.

**Costs.** One integer per page. After a loss, each instance with lost rows reads its feed twice, and keeps a set of its users meanwhile.

**What remains.** If every instance that has a row is silent for those 2 s, its number or name can be issued again; the new row then replaces it, or it returns without its name.
If only an outdated instance runs, its rows are imported, and the later changes are lost.
A user that only a ledger has is listed in `users_without_row`, as before. A change of a row that the registry still has is lost, as `recover` and `restore` state.
