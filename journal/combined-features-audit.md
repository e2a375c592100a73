# Operator features used together

## Problem

Service classes, changes of terms, customers, `apply`, splits, backups and rotations each had tests, but their combinations had none.

## Method

Clusters ran under `up`: one of 20,000 users in 3 to 5 regions, and one of 1,800 users on five loopback machines. Client threads created, changed,
moved, released and deleted terminals at random, and compared each answer with the values that their own record allowed. Meanwhile the
operator commands ran, and controllers, satellites, gateways and terminal hosts were killed.

## Findings

| Finding | Cause | Decision |
|---|---|---|
| A minimum that was lowered within 0.5 s of a move to another region kept a second grant, at twice its rate limit in all, and `unadopted_claim` was broken: 26 of 100 such users, and 0 of 100 without the change | The old region offered a floor for the old minimum. The terminal claimed it unchanged, which its new token does not authorize, and never released it | Every claim is limited to the current minimum. Then 0 of 100 |
| `request_admission` raised 503 during any `apply` or split: 46 of about 1,400 calls | Those end all streams | `wait_until` opens a new stream. A persistent error is raised by its next poll |
| The second checker lacked 2% of the minimum epochs | It took user numbers as consecutive, and a release as final | It reads the ranges from `users`, and follows each admission. The figures then agree exactly |

## Open

- A machine that misses an `apply` cannot repeat it, and `status` does not show the difference. Only `restore --replace-host` repairs it.
- A terminal that lowers its rank at the start of a change restates its previous answer without `change_refusal`. The second checker reports that
  history row as `invalid_answer`: once in 657 changes.
