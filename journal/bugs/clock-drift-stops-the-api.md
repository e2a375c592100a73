# A machine whose monotonic clock drifted stopped the API for good

**Found by** an independent model tester. On three machines, one clock was slewed by 0.4 to 1.5 s, as chrony does after a boot with a wrong time. A crystal that is off by 50 ppm gains 0.4 s in 2.2 hours, and a suspended machine loses its whole suspension.
On the machine of the registry's leader, every change then got 503 and reads were stale, in 5 of 5 runs. With a steady drift, 7 of 40 minimums were unserved without a notice. `status` exited with 0.

**Cause.** A launcher aligned its machine's clock only at its start. A datagram carries its delivery time by the sender's clock, so an offset acts as a permanent one-way delay.
Time requests suffer the same delay, so the nodes' own clocks never see the error. `clock_step` faults act above the transport, which is why no test did.

**Missing rule.** The machines keep one time for as long as they run.

**Fix.** Launchers already probe each other every 100 ms. Each now compares its clock with the median of those in use, and writes a correction to a page that its nodes share.

| Decision | Reason |
|---|---|
| Only an error that the probes' bounds prove, above 2 ms, is corrected | A slow launcher or an asymmetric path must not move a clock. An error below the one-way delay stays |
| The median. Of two halves the first host's, or above 250 ms the later one | One bad clock of three moves nobody else. At first the later half always counted, and a second model tester let a fast clock pull a correct first machine 4 s ahead |
| A slew of 1 in 8 | chrony's default is 1 in 12. Time never moves back, because grant versions are epochs |
| A step forward above 250 ms | For the nodes it is a pause, which a suspension was |
| Above 10 s, a majority of the clocks that were ever in use, and at least two. Unless they all once agreed with this clock, also half of all machines | [A machine that started alone](first-machine-overrides-cluster-time.md) can be hours ahead |
| Shared memory instead of a command | A paused node would get a command late, and then step back |

**Not fixed.** A machine that is far ahead needs eight times its lead to return. Without that majority, as on two machines, a suspension of over 10 s needs `down` and `up` on that machine. Clocks drift freely during a partition.
A resumed machine can answer reads from its expired lease as current until a probe has corrected its clock; that is older than this fix, and showed in 7 of 7 suspensions (`known_issues/test_suspended_machine.py`). `CLOCK_BOOTTIME` would cover the suspensions that the kernel knows of, and was not tried.

**Cost.** One shared page per machine, and five loads per reading of the clock, only with `--host`.

**Tests.** `test_machine_whose_clock_drifts_keeps_the_time_of_the_others`, `ClockDriftTest`.
