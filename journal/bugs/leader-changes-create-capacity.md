# Each new leader admitted more into a full area

- **Found by** an independent model tester: 12 leader changes raised a full area from 977 to 1,307 minimums, and without a fade margin from 1,109 to 1,700.
- **Cause.** A new leader reserves its inherited loads one tile at a time. Each tile also got a chunk of quota for later requests, sized as if the tiles after it were empty, and requests used that chunk without a survey. A tile also kept its chunk when another tile overdrew their beams.
- **Invariant.** A request uses quota only if a survey has compared it with all competing load and the local samples.
- **Fix.** `Quota::is_verified` marks such quota. Recovered, transferred and foreign loads get no chunk. An overdraft ends the mark of the tiles in reach, and lowers their limits.
- **Cost.** One more survey for the first request after such a load. Its time was not measured.
- **Test.** `SuccessorTest`, with and without the margin. Before the fix, 12 terms raised 868 minimums to 1,111 within 60 km, and 1,544 to 3,126 within 300 km. It now allows 1%.
- **Admissions without faults,** simulated before and after: `zanthe` is unchanged over 25 s. `convoy` fell from 1,602 to about 1,330, because its moving ships got such chunks. The 883 ships admitted before exceed the optimum of 868 at their start.
- **Failed attempt.** Lowering a limit for every overdrawn beam cost `zone-flood` 2% of its admissions, because a rebuild can pack the same quotas less well. Only tiles in reach of an overdrawn quota are lowered now.
