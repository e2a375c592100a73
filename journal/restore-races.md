# The slowest restores

Figures are from `simulate` unless stated otherwise, one run per seed.

## Best effort: terminals in tunnels emptied the rate limit

`zanthe-faults.toml` with seed 21 had best-effort restores of 888 to 1,075 ms on ten machines, and of 797 ms in the
simulator. The first guess was a missing standby, but 24 kills of a city's satellite together with its leader took at most
331 ms without the other populations.

The 30 slow users had just ended their demand, and shared one terminal host with the Alpine trains. A terminal without a
link took a restore token in every epoch, although it sent nothing. The idle users of that host then found the bucket
empty, and waited for the new leader. Now only a request that is sent takes a token. The slowest best-effort restore after a
kill or pause with seed 21 is 326 ms. That run also had other changes; a unit test isolates this one.

## Minimums: plans that precede the news of a failure

At ten times the size, the slowest of 660 minimums took 267 and 369 ms in two of three runs. Such cases are too rare
there to study, so the test load has 30,000 users within 200 km on `base/network.toml`, with `beacon_link_count = 1000`. Half
have a minimum of 128 kbit/s, bursts and pauses last 5 s, and the busiest satellite is killed 50 times, at 50 phases of
the epoch. That gives about 76,000 restores of minimums in 50 core-seconds.

The leader learns of a failure after about 400 ms, and its plans until then assume that the node works.

| The plan | Change |
|---|---|
| Completes a handover to the dead node. The terminal had not restored, because the old floor still worked | The terminal requests the surviving grant, and the access node defers that request until the floor is withdrawn |
| Withdraws the best-effort units that carried the minimum, because a burst has ended | The same request, which starts at once on a link without a floor |
| Removes the link of a restore, or drops its reservation just before the request | A grace period of 1 s in the lease table |
| Moves the reservation to a link that waits for a free slot | A standby with a reservation evicts one without |
| Adds a link that evicts the dead one before its timeout, so the loss is never reported | That eviction counts as a loss |
| Removes the only standby an epoch before its replacement starts. Seen once, on real machines | The removed standby lasts one more map. The test load showed no difference |

| Seed 1, changes added in turn | Restores over 250 ms | p99.9, ms | Slowest, ms |
|---|---|---|---|
| None | 197 | 311 | 904 |
| Grace period and deferred requests; a request moves at once if its link is removed | 82 | 251 | 443 |
| Requests on links without a floor | 6 | 184 | 896 |
| Both eviction rules | 0 | 184 | 184 |

| Seed 7, one change removed | Restores over 250 ms | Slowest, ms |
|---|---|---|
| None | 0 | 184 |
| The request for the surviving grant | 148 | 985 |
| The grace period after a removal or a dropped reservation | 42 | 425 |
| The rank of a standby with a reservation | 3 | 341 |

Traffic stayed at 8.9 Gbit/s and the lost user-epochs at 114,000: the changes only shorten the tail.

| Option that was not built | Reason |
|---|---|
| The leader waits longer before it withdraws the old floor | Any withdrawal rests on news that is 300 ms old, so this only shifts the window |
| The leader demotes a link before it removes it | At the link limit, the new standby would wait for that slot |
| The terminal ignores a revocation while its units are in quarantine | The access node would no longer transmit on them |

## What remains

With `kano` under 12,000 satellites, the slowest of 13,964 restores after 20 kills took 228 ms. Without beacons, the test
load's restores took up to 243 ms, apart from the following case.

On real machines, `zanthe-10x.toml` with seed 44 at commit c72d582 had a p99.9 of 199 ms. One minimum took 375 ms, after the
pause of a satellite over `manaus`: its restore got half of the units that it needed, so apparently no floor. The cause is
unknown. Eight simulated pauses over that city took at most 175 ms.

A grant with a floor is renewed for 3 epochs, its units above the floor included. Where such grants hold nearly a whole beam,
a restored floor waits up to two more epochs for their quarantine. Two runs of the test load had that: 90 restores of up to
344 ms, and probably 4 of 259 ms. In the one kill that was examined, minimums held 90% of the beam. Keeping the headroom out of those grants would
leave it unused wherever best-effort demand is low, so it was not built.
