# Users that had lost no link preempted with first units

**Found by** the fault search: `several` 9600187, with `displaced_minimum`.

**Trace.** A satellite returned from a pause of 18 s while its gateways were down. It offered its old links, removed them 100 ms later, and then announced that it had no gateway.
Every link that ended after the node's last contact started a recovery, and the first units of those users preempted minimums.

**Missing rule.** A link that started during an interruption has not dropped.

**Fix.** A removed link starts no recovery if it began over 300 ms after the node's last contact. That is the time in which a node detects a cut.

**Test.** `Shares.LinkThatStartedAndEndedDuringAnInterruptionStartsNoRecovery`.

**Cost.** None.

## The node took its own pause for a cut

With that fix, the seed still failed once. The reply to the node's last probe had timed out during the pause, so that round stayed unanswered. With two new rounds and the gap in the gateways' times,
it looked like a pause of the gateways. The node announced a past cut, and all of its users recovered.

**Missing rule.** After a pause that outlasts a probe, the counts of silence say nothing, as after a sleep.

**Test.** `GatewayPathTest.PauseThatOutlastsAProbeIsNoCut`.
