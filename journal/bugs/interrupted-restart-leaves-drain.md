# An interrupted `restart` left a permanent drain

**Found by** an independent model tester, with SIGINT and with a crash of the machine. A repeated `restart` kept the drain, and the next rolling upgrade timed out.

**Cause.** `restart` and `replace` used the stored drain of `drain`, and only the command ended it.

**Fix.** Their drains are not stored. The launcher ends them once nobody holds the operation lock, which it tests every second and before each request. For a command on another machine, that takes up to the lease's 20 s.

**Test.** `test_interrupted_restart_leaves_no_drain`.
