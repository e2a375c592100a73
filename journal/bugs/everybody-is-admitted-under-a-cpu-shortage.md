# Everybody was admitted under a CPU shortage, and requests sustained the overload

**Found by** the project's own runs on too few cores, and by an independent model tester with controllers and gateways on one CPU.

Admitted minimums missed their maps, and millions of repeated requests and `commit_timeout` took the CPU time of Raft and of claims.

**Cause.** First requests had no flow control, and were repeated before their usual answer. Only a late planner refused them. The checkers started the 5 s at the first transmission, so they could not have judged a host that holds requests back.

**Fix.** Terminal hosts [throttle newcomers](../newcomer-throttle.md) by measured delays, and refuse the rest with `overloaded`. Both checkers count from `queued`. That entry lists what failed.

**Tests.** `NewcomerThrottleTest`, `RequestWindowTest`, `DeadlineTest.AnswerClockIncludesTheWaitInTheHost`, and the scenarios `overload_of_*` and `overload_causes_elections` in `tests/fault_search/regressions`, which were known failures.

**Cost.** History files have version 16, and one more row per request. Answer times include the wait in the host. A burst on an idle cluster needs about 2 s to open the window, and its tail could be refused once, until [the limits changed](../throttle-limits.md). A busy machine admits fewer users than it could carry without faults.
