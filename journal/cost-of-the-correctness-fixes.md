# What the correctness fixes cost at full size

`skylease run scenarios/zanthe-faults.toml`, seeds 7301 to 7303, run alternately on an idle 32-core machine. Each commit's own checker judged it.

| Measure | 918e892 | e94721a |
|---|---|---|
| Valid runs without a violation | 3 of 3 | 3 of 3 |
| Admitted users | 1,999,989 to 1,999,998 | The same for each seed |
| Minimum-rate availability | 99.9949 to 99.9952% | 99.9946 to 99.9954% |
| Delivered traffic | 407 to 408 Gbit/s | 407 to 408 Gbit/s |
| Cores: controllers; all | 1.32 to 1.51; 11.0 to 12.0 | 1.35 to 1.47; 11.0 to 12.1 |
| Peak memory | 6,773 to 6,781 MiB | 6,895 to 7,089 MiB |
| Generator lag, p99.9 | 5 to 8 ms | 5 to 6 ms |

Only memory lies outside the old range, by 2 to 5%. The scenario has no customers, so it does not show the cost of terminal copies: an independent model tester measured
14 MB of Raft log after 100,000 demand updates, against 2 kB.

In simulation, `convoy` admits 1,327 instead of 1,602 users since requests use only verified quota. The old count had 883 moving ships against an optimum of 868, which shows
only a part of the difference to be wrong. `zone-flood` admits 99.1% of the old count, and `zanthe` the same.

Were `convoy`'s additional admissions wrong? Over its first 40 s, both programs admit 719 in the town. Of the ships, 918e892 admits 771 and 88ec107 603.
`skylease capacity` gives 593 in both, so the old leader exceeded its own rule, through quota that no survey had verified. But a linear program fits 781 at the ships'
starting positions, so up to that count the admissions are not shown to be wrong. The forecast admits 76% of that optimum, which `known_issues/test_forecast_limits.py` records.
