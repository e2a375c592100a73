# `check` assumed a quorum after a majority had lost its logs

- **Found by** a model, in a run with `kill controller:* disk=empty` and a later `recover`.
- **How it showed.** Claims kept the origin `restore` from 1.7 s until the recovery at 10.5 s, and counted as `unadopted_claim`. The replicas correctly elected no leader in that time.
- **Cause.** All replicas together count as a quorum only if fewer than a majority have lost their logs. The history did not record that a `kill` emptied a disk.
- **Fix.** `run.json` records it as `empties_disk`, which earlier programs ignore. Such a replica counts as having lost its log until it votes, or until an access node accepts a new term. A recovery therefore ends the exemption.
- **Limits.** A log that is lost without a `fault`, or in an earlier window, is still unknown to `check`. `tests/independent` models no lost log.
  The exemption ends only with a new term, so a `recover` that yields no leader is not seen. Like every `no_quorum`, it also stops the clocks of claims and overdue answers.
- **Tests.** `DeadlineTest.MajorityOfLostLogsLeavesNoQuorumUntilTheNextTerm`, with true violations for a minority and after the recovery, and `test_quorum_after_lost_logs.py`.
