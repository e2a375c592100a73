# Distant access nodes left minimums suspended in rain

**Found by** an independent model tester, with 30 and 40 ms between machines. Minimums stayed suspended beside spare units until the rain ended.

**Cause.** The missing rule is that no step may assume the radio's 5 ms. The fault search now reads `# added radio delay in ms:`, which showed four such steps:

| Step | Effect | Fix |
|---|---|---|
| A claim timed out after 40 ms | Each result belonged to a replaced claim, and was ignored | The timeout grows with the node's measured round trip |
| A search waited 20 ms for rooms, and counted claims in flight for 100 ms | It preempted or gave up without the rooms of most beams | The same extension |
| Maps advanced by twice their lateness | A delay that equalled the lead left no margin, and the maps stayed late for seconds | The margin is at least 5 ms |
| A surplus floor ended only under a guarantee for the next map | The guarantee expired in flight, so minimums stayed on two full beams | From a round trip of 50 ms, the release needs none |

| Simulated, with 40 ms | 074e11e7 | Fixed |
|---|---|---|
| 110 minimums, four seeds: `unserved_minimum`; `displaced_minimum` | 28 to 54; 8 to 16 | 0; 0 |
| `no-fault` 4, 7 and 12 together | 1,769; 1,903 | 0; 2 |
| `no-fault` 1, 2 and 6: users unserved at the end | 117 | 0 |

**Not fixed.** Terminals still assume that maps leave and arrive at the usual times, and have no guarantees. With 80 ms, each of four seeds has 1 to 4 `displaced_minimum`, and no `unserved_minimum`.

**Tests.** `regressions/rain_with_distant_access_nodes`, and `known_issues/test_distant_machines.py` on real processes. `known_failures/distant_node_withdraws_a_floor` is expected to fail.

**Not fully fixed.** At 40 ms on real processes, `test_distant_machines.py` had no `unserved_minimum` in three runs and two in a fourth, beside a busy CI. That was not traced, so both of its counters stay an expected failure.
