# A seeded test of full areas

The fault search moves only generated vehicles, which never release, return or change their terms while they move. It therefore missed every way
in which a user's load stayed at the wrong tile. `FullAreaTest` drives 32 customers through two full and two open areas, with splits and crashes of leaders,
the terminal host and all nodes. It then compares each terminal with the ledgers, planners and forecasts, and each area's headroom with that of a fresh cluster.

| Code | Failed seeds |
|---|---|
| 918e892, without the relay of ledger queries, which it lacks | 12 of 12 |
| Before the fixes of the quota and of border loads, with a tolerance of 2 minimums | 34 of 300: 6 admitted into a full area, and the worst had 31 of 54 minimums of headroom |
| After them, with the same tolerance | 26 of 300, all by 3 or 4 minimums in one area |

**The tolerance.** The remaining differences had two causes. A refusal depends on the satellites' present positions, so the test now fills each area three
times, 5 s apart. That left 16 of 300, by 3. In 60 seeds with crashes and 60 without, the tested cluster held 54 or 55 minimums in that area, and the *fresh* one 51 to 53.
Crashes therefore cause none of it, and the tolerance is 4. Why a fresh forecast admits up to 6% less there was not traced.

**Fresh seeds.** At 53ca0a0, 5 of the seeds 2,000 to 3,999 fail: 2060, 2938, 3147, 3560 and 3830. In each, three large minimums were admitted into the two full areas, where the test
allows two. No other check failed. It is not traced whether the first fill, which stops at the first refusal, had left room for them.

**Room after the first fill.** A change of the hosts' timing made seed 2 fail in that way. Its first fills had stopped at 53 and 54, and the three admissions brought both
areas to 55, their capacity. The test now allows 55 admissions in each area, instead of two in addition to the first fills. Seeds 0 to 179 pass.

With the border lock and the earlier limit of two, the seeds 2,000 to 3,999 all pass. The five also pass with the lock and the check of unused quota disabled, so changed timing hides them.
In their traces, every admission into a full area is within its limit: the first fill usually leaves the second area at 15,300 of about 15,570 units, and a user with little loss needs about 250.
When that user leaves, the next one takes the same room, and the earlier test counted both. That probably explains the five failures, whose original runs were not traced.
A stricter test would fill the remainder with small minimums and then allow no admission.

**Strict version.** The test now does so, with minimums of 1 Mbit/s, and counts roamers outside coverage too. The seeds 4,000 to 5,999 all pass.
