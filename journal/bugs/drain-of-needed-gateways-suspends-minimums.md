# A drain of needed gateways suspended minimums

**Found by** an independent model tester. One machine had two of four gateways with `capacity_gbps`. `drain host:a`, the first step of a rolling upgrade, exited with 0, and 22 of 145 minimums stayed suspended.

**Cause.** Admission reserves for the loss of one gateway. Access nodes leave every drained gateway that has an alternative, whether or not that has room, and `drain` waited only until they had left.

**Missing invariant.** A drain takes no capacity that admitted minimums need.

**Fix.** Before it changes anything, a drain or restart of gateways compares the minimums with the gateways that answer and are not drained, and refuses with the missing rate and the remedies. It repeats the test once its own drain is visible, for a
command on another machine. If the leased floors fit, nothing more is read. Otherwise the ledgers give each minimum's cost, by the forecast's function. With bent pipes, a maximum flow assigns the minimums to the gateways that their satellites see.

`assess_network_change` was no option: it demands a further spare gateway, and would refuse every drain in a full network.

**Tests.** `test_drain_refuses_gateways_that_the_minimums_need`, `GatewayCheckTest`.

**Limits.** The test is of the present instant. Admission does not know of a drain, so minimums that are admitted during one, and later passes of bent pipes, can lack capacity as during a failure of those gateways.
