# The dashboard and `report.html` showed better service than there was

**Found by** an independent model tester. The table lists the symptoms.

**Cause.** Each had its own.

**Fix.**

| Symptom | Change |
|---|---|
| PASS omitted the warning about uncovered time | `/v1/verdict` has `warnings` |
| After a machine's loss, the plot had 100% from the remaining users | It counts the missing minimums as unserved, as the summary did |
| After a takeover, each second stayed incomplete | A second needs one instance of each host. A standby has no samples |
| "Remaining" was not what can be sold | The column says that it is an estimate before fade margins |
| A search missed an exact name behind 50 longer ones | It also looks up the name |
| "øl" missed "Ølfisk" | `search` ignores the case of all letters |
| A list without the registry looked current | It says that it can be outdated |
| A read-only token got fault buttons | They are hidden |
| `report.html` gave 100% to a population without minimums | It has "n/a" |

The list of customers still fails while both the registry and a customer host are silent.

**Test.** `test_dashboard_support.py`, `ServiceAccumulatorTest.OneInstanceOfEachHostCompletesASecond`, `OutputTest.PopulationWithoutMinimumsHasNoAvailabilityInHtml`.
