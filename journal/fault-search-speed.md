# The cost of a fault-search seed

## Problem

A seed cost 0.09 core-seconds, so 100,000 seeds took 2.5 core-hours. In a profile of 100 seeds, the simulation had 68%
(the capacity forecast 19%), the partition of the sphere into regions 23%, and the check 7%.

## Options

Each pair is for the same 100 or 200 seeds, on a saturated 32-core machine. Pairs are not comparable with each other.

| Change | Core-seconds per seed, without and with | Decision |
|---|---|---|
| Assign and connect whole tile groups that are far from a cut | 0.090, 0.075 | Kept; the regions are the same |
| A job never returns heap memory to the kernel | 0.075, 0.068 | Kept |
| TBB's allocator | 0.095, 0.089 | Rejected: the previous change gave 0.076 in that series |
| Huge pages and a larger thread cache in `malloc` | 0.076, 0.070; later 0.070, 0.070 | Rejected: within the noise |
| Profile feedback, link-time optimization and `-march=native` | 0.085, 0.070; 0.071, 0.065; 0.076, 0.070 | Rejected: the two builds take 28 core-minutes, more than 100,000 seeds save |

The goal of several times the speed was missed. What remains is the code under test: no function has over 4% of the
profile.

`--limit-percent` finds slow paths with fewer seeds instead. At 50%, 9 of seeds 1 to 200 failed, which all pass at 100%.
