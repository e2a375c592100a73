# Bounds, the admission optimum and the failover peer

Times are single runs on a shared 32-core VM with a load average of 60 to 95.

## Bounds on one epoch

`zanthe.toml` has 410,000 active users with about 22 beams each: 9 million LP columns. Three reductions keep the result
an upper bound.

| Step | Groups left |
|---|---|
| Merge users with identical beams and modulations | 149,000 |
| Repeatedly remove the groups of a beam that could carry them all | 54,000 |
| Remove groups that have a free beam after 150 price iterations | 1,400 |

CLP solves the remaining 30,000 columns in 0.3 s. The dual bound on log rates takes 1,500 more iterations. With ten
times as many it was unchanged at 691.19 kbit/s.

That design assumed that congestion is local. In `double-grant.toml` it is everywhere, and `check` took 59 GB. Large
runs now compute prices for one flow per tile, and evaluate the dual user by user. On `zanthe.toml` this gives 440.62
instead of 440.21 Gbit/s. In one overloaded area it is up to 5.6% loose, because the prices ignore shadowing.

## Admitted minimums against the LP

Share of the optimum in percent, for overloaded areas of two radii. The target is 80.

| Change | 250 km | 800 km | Kept |
|---|---|---|---|
| None | 67.4 | 71.8 | |
| A: SNR bins of 0.5 dB instead of 1 dB | 70.9 | 75.3 | yes |
| B: rebuilds place tiles again, not only on overdrawn beams | 68.5 | 74.4 | yes |
| Tiles choose beams by price, the inverse of the free units | 68.7 | 72.9 | no |
| A and B | 72.3 | 78.2 | |
| A and B without derating | 79.3 | 82.1 | no |
| A and B with pooled headroom: each beam keeps a fraction free | 84.6 | 84.9 | no |
| A, B and local samples | 74.4 | 76.9 | yes |

The test's user loss of 0.5 dB is the best case for A.

Pooling met the target, and all nine fixed cases stayed below the LP. Then 80 random areas and constellations showed
that, even without B, it exceeded the LP in 17, by up to 71%. **A alone exceeded it in 5, by up to 25%.** Towns had separate beams at
every sample, and shared all of them at an instant in between. Derating knows only one tile's geometry.

- Ledgers at each full tile's own tightest instants did not fix this (118% remained). The joint worst instant is rarely
  one tile's worst.
- Ledgers at the instants of least joint capacity of the tile and its loaded neighbours did: all 80 fell to 100% or
  less. Of 120 further seeds, two still exceed the LP (103%, and 109% for 81 tiles that see two to four satellites).
- With those local samples, pooling still exceeded the LP in 3 of 12 hard cases and no derating in 1. Both stay out.
- Derating at local samples counted one loss twice: Iquitos in `overload.toml` got 2,639 minimums with it and 2,845
  without, of an optimum of 3,323.

Not tried: a ledger per failed satellite, which pools safely but multiplies a survey's cost by the satellites in view.

## Failover beside etcd

Debian's etcd 3.4.23, with a heartbeat of a tenth of the election timeout. No setting lost a leader without a kill, so
the benchmark uses the one with the lowest p99 rather than the lowest timeout.

| System | Kills | p50, ms | p99, ms |
|---|---|---|---|
| etcd, 150 ms | 40 | 914 | 2,252 |
| etcd, 200 ms | 40 | 725 | 2,726 |
| etcd, 300 ms | 100 | 845 | 2,342 |
| etcd, 400 ms | 100 | 953 | 1,861 |
| etcd, 500 ms | 100 | 1,062 | 2,168 |
| etcd, 650 ms, heartbeat 50 ms | 100 | 1,181 | 3,333 |
| Skylease, 5,000 users | 100 | 661 | 819 |

## The resulting design

### Bounds in a report

**Traffic.** One epoch is drawn from each sixth of the measured time. For each, a linear program
maximizes the total rate over all offered demand, that of refused users included, on every usable
access node at the modulations of the planned SINR after the true rain. Units are divisible, and minimums, link limits and
control delay are ignored, so no scheduler can deliver more. It includes feeder links and working gateways. If it is too large for that, the bound is the lower of those of the beams and of the backhaul.

Large programs are bounded through their dual. Above about 15 million pairs of an active user and a beam, only two epochs are
sampled, and the bound can be 6% too high in an overloaded area.

**Link changes.** A user that needs two links, or one if `max_links` is 1, [adds the fewest](../src/bounds/forced_link_changes.hpp) by keeping each until
it is out of view. The figure samples 256 users over one hour in steps of 5 s, with cells and without faults or fades. All links of a run start
new, so compare it with runs of 20 minutes or more.

### Method of the failover benchmark

Both systems have five members on real processes, pre-vote, and a uniform one-way delay of 20 to 80 ms.

| System | From the kill until | Delay |
|---|---|---|
| Skylease | An access node accepts a plan of the new term (`failover_ms`). This includes fencing and resynchronizing that node | Per datagram, between replicas and to access nodes |
| etcd | A write commits in a new term. A client without delay sends one every 5 ms | Per TCP chunk and in order, through a loopback proxy before each member |

etcd is skipped unless you install Debian's `etcd-server`, which also starts an unneeded system service.
