# `check` expected answers while no access node reached a controller

- **Found by** the fault search, `several` seeds 4100152 and 4100429.
- **How it showed.** In 4100429, every satellite is cut from every controller from 5.261 s to the end. No answer can exist, but 49 repeated requests counted as `unanswered_request`. First requests were already excused.
- **Cause.** The 5 s ran in all epochs in which an access node accepts the user's token. That is right for claims, but an answer needs a replica.
- **Fix.** In both checkers, the exemption `no_replica_path` stops that clock while no usable access node reaches any replica. A path to one replica without a quorum keeps it running, because that replica can answer from its ledger.
- **Tests.** `DeadlineTest.RepeatedRequestIsOwedAnAnswerWhileAnyAccessNodeReachesAnyReplica` and `test_repeated_request_needs_a_path_to_one_replica`, each with a true violation.
