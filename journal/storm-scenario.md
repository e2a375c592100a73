# Making the storms of setting-storm.toml large enough

The scenario must hit 40,000 users with a setting and with each kill. Simulated with seed 1, without
the background users of `base/users.toml`:

| Users on the tile | Kill targets | Largest storm by a setting | By a kill |
|---|---|---|---|
| 200,000 | `busiest` | 34,112 | 16,504 |
| 330,000 | `busiest` | 56,960 | 24,752 |
| 330,000 | two satellites by name | 57,049 | 86,871 |

The first guess assumed three links per user, spread evenly over the 12 satellites in view. Users held
about 2.3 links, and the satellites held between 8,000 and 110,000 each. The satellite that carries most
minimums was one with few links.

The scenario uses the last row. The first of its two targets held 75,563 links. Check
`largest_storm_users` again when the choice of standbys, the shell or the fault times change.

## A longer run

The planner later learnt to prefer satellites that stay in view. The largest setting of the first 110 s fell to 32,000 users,
and the kills rose to 95,000 and 86,000. With 440,000 users it was 44,632, but 7,460 were refused even at a floor of 6 kbit/s.
The satellites that were chosen for their long view set later, with 49,000 users just before 190 s and 64,000 at 300 s. The run
now lasts 195 s, with the same load and faults.

## Idle users

Five in six users of a killed satellite are idle, and each is owed a unit. They make two beams take turns.

| Cause | Change | Simulated, seed 11 |
|---|---|---|
| An obsolete restore was undone only after it had held units for 260 ms, which no turn lasts. About 30,000 idle users kept the beams full for 30 s | Undo it without units too | Users who lost more than two epochs in the second kill: 455 to 4. 5th percentile rate: 25.6 to 36.3 kbit/s |
| Idle users asked within 140 ms, and again between turns | Spread them over 500 ms; no repeat between turns | Best-effort restore p99.9: 430 to 330 ms. Grant rows of restores: 283,000 to 232,000 |

The first effect appeared together with the planner's fast path, and was wrongly attributed to it at first. The standbys had only
become more concentrated. In the three late users that were examined, the restore went to a beam that had to take turns.
