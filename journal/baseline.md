# The baseline

Commit `ea50cac4cc24b4495dcbc132b3a70a2b14d36067` is the first that ran
`scenarios/zanthe.toml` in real time with all five promises kept. Restores and protection copies are off
in it, so every restore goes through the controller.

`skylease run scenarios/zanthe.toml`, seed 1, one run on a shared 32-core AMD EPYC virtual machine:
1,454 processes, 80 s, measured from 20 s, with a leader, a satellite and a gateway killed and restarted.

| Measure | Result |
|---|---|
| Violations | 0 |
| Admitted | 1,999,997 of 1,999,997 who asked; 127,100 minimums with a mean of 303 kbit/s |
| Minimum-rate availability | 99.9943% |
| Lost user-epochs | satellite kill 3,450, fades 842, tunnel exits 36, withdrawn grants 14 |
| Unplanned restore, both classes | p50 373 ms, max 473 ms |
| Handovers of minimums with a gap | 19 of 109,907 |
| Planning time per epoch | p50 11.3 ms, p99 18.8 ms, max 103.7 ms; 4 missed epochs |
| Failover | 995 ms |
| Delivered traffic | 419.6 of 489.2 Gbit/s |
| Link changes | 0.54 per user-minute |
| Cores | controllers 2.97, access nodes 6.49, gateways 2.15, terminal hosts 4.34 |
| Memory | 5,568 MiB |
| Generator lag, p99.9 | 17.7 ms |

## What was wrong with it

- **It collapsed on a busy machine.** The run before this one shared the cores with other jobs and ended at
  50.5% availability with three promises broken. Late hosts timed out maps, got full resynchronisations and
  became later. New leaders blocked for longer than an election while they loaded their users, and were deposed
  in turn. The run was invalid by its generator lag, but the feedback was real.
- **`overload.toml` broke a promise.** An access node returned tentative floors to beam 0, so other beams leaked
  units until they refused every floor. Our first guess, that moving minimums kept one another's units in
  quarantine, was wrong: damping the moves changed 84.3% to 82.8%. Logging one user's plans showed refusals from
  beams that were half empty. The fix gave 99.97% on the two overloaded places.
- **Standbys were unbalanced.** Of 12 satellites over one city, two held 110,000 links each and six about 11,000.
