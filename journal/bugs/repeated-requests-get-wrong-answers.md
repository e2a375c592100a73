# Repeated and replaced requests got an old answer or none

**Found by** independent model testers and, for the last row, the project's audit. The missing invariant is that a request resets
only the state that belongs to it.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A repeated request returned the old refusal | Equal terms started nothing | A refused terminal starts a sequence number | `RepeatOfARefusedRequestIsDecidedAgain` |
| Requests that replaced each other never got `commit_timeout` | Each restarted the overdue age | The age counts from the first unanswered one | `RequestsThatReplaceEachOtherBecomeOverdue` |
| Frequent changes after a move ended all grants | Only a redirect of the current number counted | One of the admission in force counts too | `FollowsARedirectOfTheAdmissionInForce` |
| A restated answer lost `change_refusal` | The next request cleared it | The acknowledgement keeps its own | `RestatedAnswerKeepsItsChangeRefusal` |

**Cost.** A client can ask again before a refusal's retry delay has ended.
