# `simulate --output` deleted a backup's logs and a running run's history

**Found by** an independent model tester. `restore` then failed, and the `run` reported the simulation's verdict as its own.

**Cause.** Any directory with `scenario.bin` and without `segments` counted as a finished run.

**Missing invariant.** A command replaces only the output of a run that has ended.

**Fix.** A directory at or below one with `cluster/state.bin` is never replaced. That also covers a history segment of a state directory, which had the same fault.
`run` and every node process hold a shared `flock` on the directory, and `simulate` needs an exclusive one. The absence of `run.json` was no usable sign: a killed run leaves none either.

**Cost.** One descriptor per process. A file system that cannot lock a directory, such as NFS, does not protect a running run.

**Tests.** `test_simulate_refuses_a_backup_and_a_segment`, `test_simulate_replaces_a_run_only_after_its_end`.
