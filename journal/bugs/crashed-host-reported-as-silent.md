# A crashed terminal host "did not answer within 30 s"

**Found by** an independent model tester. The log and the window's invalid reasons said so 1 s after the crash.

**Cause.** The history rotates before the host restarts. The launcher read the dead process's empty answer when the new process was already running.

**Fix.** It reports silence only once the timeout has passed. The crash has its own report.

**Test.** `test_crashed_terminal_host_is_not_reported_as_silent`.
