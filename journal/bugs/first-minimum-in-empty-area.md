# The first minimums in an empty area got wrong answers

- **Found by** independent model testers: 61 of 100 ships got `unprotected` or `no_capacity` under idle satellites.
- **Cause.** The planner completed a reservation on the only access node with which the leader had a session. It also took a timeout for a lack of capacity.
- **Invariant and fix.** Missing information is no refusal. A reservation that lacks a link or units waits up to 0.7 s for disconnected nodes over its tile. One that times out commits nothing and gets `commit_timeout`.
- **Cost.** Up to 0.7 s for such an answer, [later 1.1 s](gateway-failure-causes-false-refusals.md), also while a satellite in view is down.
- **Test.** `AdmissionAnswerTest.FirstMinimumInAnEmptyAreaIsProtected`.
