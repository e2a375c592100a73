# The first machine's wall clock overrode a running cluster

**Found by** an independent model tester. The first machine rebooted with a clock that was an hour ahead, and stayed cut off while `status` exited with 0. A second machine's restart copied its time, and no leader remained.

**Cause.** A launcher adopted the time of the first entry of `hosts` that answered, including itself.

**Missing rule.** No machine's clock overrides a running majority's time.

**Fix.** A clock probe's response says whether nodes run on that clock. A launcher adopts the largest group of such clocks that agree, and its own wall clock breaks a tie. A first machine that is starting too still decides against a group of one, or of under half of all machines.
`status` lists the nodes of a machine whose time a majority contradicts.

**Wrong at first.** Any running clock outranked all starting ones. A second model tester booted one gateway machine first, 2 h ahead: all five adopted its time, and a booking expired. A third tester let three machines copy that time before the first one started, which made a majority.
A clock now counts only once a controller or gateway of its machine has confirmed it.

**What remains.** A machine that starts with a wrong clock while it reaches no other keeps that time. It cannot simply step back, because its grant versions would decrease. Launchers of earlier releases never count as running.

**Tests.** `ClockSelectionTest`, `test_first_host_adopts_the_time_of_running_hosts`.
