# A gateway's failure caused false refusals

- **Found by** an independent model tester. In 6 of 6 gateway kills, 4 to 16 of 96 small minimums under four idle satellites got `no_capacity` or `unprotected`.
- **Cause.** A reservation waited for disconnected access nodes, but not for those that were unresponsive while they changed gateways. It completed on one link.
- **Invariant and fix.** Missing information is no refusal. A reservation that lacks a link or units waits for every node over its tile that is not responsive.
- **Failed attempt.** With the earlier wait of 0.7 s, 2 of 576 requests on real processes still got a wrong answer. The reservation's own plan shows only after 330 ms that a node is unresponsive, so the wait now includes that time. Then 0 of 864 did.
- **Cost.** Such an answer takes up to 1.1 s while a satellite in view is down. After that, the node counts as failed, and the answer is final.
- **Test.** `AdmissionAnswerTest.MinimumIsProtectedWhileAGatewayFails` has 12 failed assertions without the fix.
