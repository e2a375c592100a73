# One fleet's listings took other fleets' minimums

**Found by** an independent model tester. A fleet with one terminal listed it on 200 connections, beside 10,000 other terminals. Minimums of another fleet lost 3.8 s of 15 s. In another run, 150 CSV requests took the launcher from 25 MB to 2.1 GB.

**Cause.** A host built up to 4,096 snapshots before it filtered them, and a node answered all waiting queries before its maps. The launcher paced queries by their number, not their cost, and ran 384 of them at once.

**Missing rule.** One client's reads are bounded, and run behind work that has a deadline.

**Fix.**

| Where | Bound |
|---|---|
| A host's page | It skips other fleets by a hash, and reads at most 512 KiB of rows |
| A node's loop | After 0.5 ms of queries, due messages get four times the queries' time |
| Listings and service records | One request at a time for each fleet, four for the operator's tokens, and eight for a route |
| Other blocking routes | 16 for each fleet |

A request beyond its client's limit holds no thread, and gets 503 after 5 s.

**Result.** The same load got 11,569 answers, and the other minimums lost nothing, in one run.

**Wrong at first.** The hash added 8 bytes to every terminal, deleted ones too, and `test_deleted_terminals.py` once measured 262 bytes against its 256. On a loaded machine, 040e38b has 218 to 233. An entry now has 32 bytes instead of 40 there.

**What remains.** One CSV can have 256 MiB, and is copied once. The registry still builds snapshots before it filters, for a silent host's terminals.

**Tests.** `CustomerEventTest.OtherFleetsDoNotCountAgainstTheWorkOfAPage`, `WorkerPoolTest`. The node's loop has no test of its own, since only real time shows it.
