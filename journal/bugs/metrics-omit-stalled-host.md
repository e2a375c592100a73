# Metrics counted no outage of a stalled terminal host

**Found by** an independent model tester. No alert fired at 77% availability.

**Cause.** The meter keeps the result of each terminal's last review. A stalled or overloaded host reviews nothing while grants expire, and has applied the late maps by its next review.

**Fix.** Before the first event of each epoch, `GrantAuditor` tests whether the minimums that count as served still have unexpired grants, and adds the epochs in which they had none. It reads at most 256 terminals, and scales a sample. A host that takes over adds the time since its predecessor's failure.
A test of every minimum would add work per user and epoch to a host that is late already. A count per access node would need the sum over each terminal's links.

**Test.** `test_metrics_count_the_outages_of_a_stalled_host`.

**Cost.** One reading of the clock per message, and 2,560 terminals per second and host. It does not test the channel, so a fade that an overloaded host has not reviewed still counts late.
