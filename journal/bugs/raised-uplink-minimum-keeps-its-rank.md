# A raised uplink minimum keeps its rank

An independent model tester added an uplink minimum to a terminal with a weak transmitter. Its paired rate stayed the same, its floor almost quadrupled, and in a shortage it displaced an earlier minimum.

The region tested both minimums, but lowered the rank only for a higher paired rate. Both now use `raises_minimum`, and the checker accepts that lower rank.
`ChangeServiceTest.HigherUplinkMinimumLowersTheRankAtTheSamePairedRate` shows it.

A higher downlink minimum that stays below the paired uplink minimum changes no floor, and still keeps its rank.
