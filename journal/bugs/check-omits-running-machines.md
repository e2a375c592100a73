# `check` passed an outage while another terminal machine was down

**Found by** an independent model tester. `check` printed PASSED for a 6 s outage, `export` omitted that period's rows, and one machine's
directory alone passed without naming the others.

**Cause.** Windows were the intersection of the terminal machines' sessions, and nothing compared the directories with the scenario's hosts.

**Missing invariant.** Every complete segment of a terminal machine is in a window, and a verdict names each machine and period that it lacks.

**Fix.** Windows cover the union of the sessions and end wherever the set of recording hosts changes. All three commands list the gaps. A missing
machine invalidates the window.

**Failed attempt.** Unrecorded users can hold any unit, so the first version judged no suspension in such a window. Terminals suspend themselves
when all nodes are silent, so it passed the same outage (1,140 lost user-epochs). The second version still judged none after a machine's crash, as an independent model reviewer showed. The rule now
ends 12.3 s after the machine's last written row, and a window that needs it is invalid. A machine that runs on with a full disk can therefore cause a false violation in a shortage.

**Not fixed.** A crashed segment and the time until service resumes are listed, but not checked: a killed host has not written its open grants.
Such a history exits with 3 once the machine records again; `test_check_finds_outage_before_launcher_crash` is an expected failure.

**Tests.** `test_outage_is_found_while_another_terminal_machine_is_down`, `test_check_names_the_machines_that_it_was_not_given`,
`SegmentsTest.WindowsContinueWhileAnotherTerminalMachineIsDown`.
