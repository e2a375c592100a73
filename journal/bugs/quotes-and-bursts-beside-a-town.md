# Quotes and bursts beside another town miss what fits (open)

**Found by** a comparison of quotes with the admissions that follow. Minimums have 10 Mbit/s, under 1,200 satellites.

| The neighbour's distance; its minimums | Quoted | Admitted in one burst | After a rebuild |
|---|---|---|---|
| 0.7 degrees; 60 | 97 | 138 | 151 |
| 1.5 degrees; 120 | 108 | 87 | 110 |
| 3 degrees; 90 | 87 | 157 | 168 |
| 3 degrees; 120 | 165 | 122 | 151 |
| 3 degrees; 150 | 108 | 100 | 137 |

**Cause.** A quote and a refusal both read the ledgers as they are, and only a rebuild moves the neighbour off the shared beams. A quote also has no scan with its own load: it subtracts a bound if the area has no scan, and nothing if the neighbour's covers it.

**Not built.** An exact quote needs a scan and several packings of each sample, on the thread that decides admissions. A rebuild before each refusal is like the urgent one that [delayed answers by seconds](unused-quota-is-never-returned.md).

**Tests.** `BookingTest.KnownIssueQuotedCountIsWrongBesideAnotherTown` and `BookingTest.KnownIssueBurstIsRefusedUntilARebuild` are the expected failures.
