# Power loss on real machines

## Problem

SIGKILL keeps the page cache, so no test on one machine shows that an admission is synced before it is acknowledged.

## Method

`zanthe.toml` ran for 30 s on virtual machines. Five machines held only controllers, one replica of each region,
on a disk that discards unsynced writes when the power is cut. The cut came at 5 s, with 200,000 admissions per
second in progress, and the launchers were started again at once. From 24 to 26 s all users asked again.

A forgotten user who asks again would just be admitted again. So the checker's `lost_admission` was supplemented: the
users that the new leaders loaded from their logs were compared with the acknowledgements that terminals had recorded.
That compares counts, not individual users.

## Results

One run each.

| Cut | Acknowledged before recovery | In the recovered ledgers | Acknowledged at the end | Served at the end | Verdict |
|---|---|---|---|---|---|
| One machine, with two leaders | Not counted by region | 203,929 in its two regions | 1,999,783 | 1,999,785 | No violation; slowest answer 4.6 s |
| All five, first attempt | 983,568 | 1,011,323 | 1,948,214 | 1,970,881 | Three promises broken |
| All five, second attempt | 1,014,785 | 1,039,393 | 1,999,703 | 1,999,715 | No violation; no quorum for 3.7 s; slowest answer 7.4 s |
| All five at `bcfdd5b`, for 32 s with `snapshot_threshold_kib = 512` | 1,020,836 | 1,041,103 | 1,999,991 | Not counted | No violation; no quorum for 2.6 s; slowest answer 5.7 s |

The ledgers hold more than was acknowledged because answers follow the commit, those for minimums by 400 ms.

In the first attempt the logs were intact, but the backlog of requests overloaded three machines that held both
gateways and access nodes, and the overload lasted to the end of the run. The checker counted 147,952 admitted users
as forgotten; those that it listed had no link for 8 s or more. The second attempt had gateways on their own machine,
8 cores per controller machine instead of 4, and the congestion changes of [scaling.md](scaling.md) and
[lateness.md](lateness.md).

History files are not synced, so a cut machine's last `epochs` rows are missing from such a run.
