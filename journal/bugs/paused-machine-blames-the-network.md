# A paused machine made `check` blame the network

**Symptom.** A random campaign on five machines ended with 442 `unserved_minimum` and 441 `displaced_minimum`, printed with `"valid": true` and the
start of its last window. Two replicas had moved just before, while a machine was down.

**Wrong guess.** The moves had nothing to do with it. `report.json` sums the violations of all windows and takes its other figures from the last one,
which had none. The 442 were 54, 197 and 191 in the three windows in which the campaign had stopped a whole machine with SIGSTOP, for 14, 4 and 14 s.

**Cause.** The verdict was wrong. No fault recorded those pauses, so the checker took stopped access nodes as usable, and stopped terminals as waiting
users. The windows were valid despite a generator lag of 14 s.

| Option | Result |
|---|---|
| Excuse any lag of over 1.2 s | Rejected. It would also excuse a node that hangs in the product's own code |
| Each node reports SIGCONT | Rejected. An idle access node sleeps without a timer, and cannot tell when its stop began |
| The launcher records every stopped child | Rejected. Three tests rely on a stopped node counting as hung |
| The launcher records the children that were stopped together with it | Chosen. `waitid` gives the stops, and its own SIGCONT shows that it was stopped too |

Such nodes get `pause` faults. The users of a paused terminal host are blocked, as those of a dead one, and the window is invalid, so it never passes.
The same campaign now has no violation, and `check` exits with 3. A frozen virtual machine gets no signal, and is still not recognized.

Test: `test_paused_machine_is_recorded_and_gives_no_plain_pass`.
