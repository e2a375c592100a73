# Unused quota was never returned

**Found by** `benchmarks/capacity_agreement.py`: in 15 of 50 networks, a run admitted over 3% of the area's capacity less than `capacity` said.

**Cause.** The cluster was wrong, not the command. A tile reserves up to a quarter more than its load, and a rebuild takes that chunk once it is 15 s old. But only a change of demand started a rebuild. A town that had stopped growing therefore
kept its chunks, and its neighbour's requests were refused for good.

**Fix.** A rebuild that leaves a chunk schedules another for its expiry. A refusal also revokes the chunks of the tiles in reach that have had no survey for a second.

**What failed.** Making that rebuild urgent, so that no request is refused meanwhile, gave the same agreement. In `forecast_benchmark` it caused 63 scans instead of 40, and answers of over 4 s.

**Result.** 2 of 50 networks miss the 3%, by 2 and 6 minimums. For a population that does not fit, none does; 10 did.

**Test.** `UnusedQuotaTest`. A town got 346 minimums where 376 fit.

**Cost.** One more rebuild after the last change of demand.
