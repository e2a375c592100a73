# Reads went back in time at a handover, and `/v1/events` omitted changes

**Found by** an independent model tester, with `drain` and 30 ms between machines.

**Causes.**

- The leader gave a read lease to every instance that was no standby. Two instances got a change at different times, so a read of the later one could follow a read of the earlier one.
- For one epoch, a superseded instance answered with its successor's assignment, and a query that waited for a lease kept the assignment of its arrival. A stream then compared the change numbers of two instances.

**Fix.** Only the instance that has started the committed assignment gets a lease, and only once no other instance can have one. That is known if the other has polled as a standby, if its lease from this leader has ended, or 950 ms after the replica applied the assignment.
Every replica keeps that time, so an election alone delays no lease. An instance answers as a standby as soon as it knows that its successor has started, and names the assignment when it answers.

**Rejected.** Renewing the old lease until the successor has started: a new leader that hears only the old instance would then grant a second lease.

**Tests.** `HandoverReadTest`, and the two handover tests of `test_distant_reads.py`.

**Cost.** At a handover, reads wait for the old instance to stop and poll, which takes one epoch and about two round trips to the leader.
