# First units kept minimums waiting for over 2 s

**Found by** the fault search: `unserved_minimum` in `first_units_count_as_spare`, `several` 12000278 and 13000384. Each epoch with a few first units counts as spare for every small waiter.

**Cause.** The missing rule is that one failure gives a user one first unit, and gives those of all users in few epochs.

| Source of first units | Epochs after the drop | Fix |
|---|---|---|
| Idle users whose demand began after a short interruption recovered one by one | 5 to 26 | They claim together, after 0.9 and 1.5 s. Later demand claims at once, until 1.72 s |
| After 1.2 s, all users of a failed node recovered again, in case it had restarted and failed unnoticed | 13 to 31 | Only users that still hold the link do, and none if the node sent maps throughout. A claim of a first unit ends the links to silent nodes |

The same traces showed three causes of `slow_restore` after a short interruption:

| Cause | Fix |
|---|---|
| The interruption was stored with the node, so a user forgot it when its link was removed | The host stores it per idle user, for 1.72 s |
| The first part of a map announced it, and a later part ended the user's units | The host acts on the complete map |
| It voided the only unit of an idle user's earlier recovery | A user recovers again within 2 s of a recovery |

| Simulated | Before | After |
|---|---|---|
| `first_units_count_as_spare`: `unserved_minimum`; `slow_restore` | 67; 3 | 0; 0, also with three other seeds |
| `several` 13000384: `unserved_minimum` | 40 | 0. One of three other seeds has 33 |
| `several` 12000278: `unserved_minimum` | 1,896 | 1,069 |

**Cost.** Early demand after a short interruption waits up to 0.5 s longer for a first unit. A host keeps about 30 bytes for 1.72 s per idle user of that node.

**Not fixed.**

- In 12000278, all satellites pause beside two cells. Idle users keep their silent links after a working turn, so they still recover twice.
- The other `unserved_minimum` seeds add up single epochs: units that are freed just before a map, lower ranks that win a race, parts of split floors, and 7 epochs of a restarted node's silence.
- In `uplink` 13000695, the suspended user's node has no full beam, so it sends no fast probes, and misses a cut of 153 ms.
- In `several` 13000235, a cut satellite wakes and grants a first unit before its first probe has timed out. That void unit ends the recovery.
- In `several` 13000089, a hold starts 3 ms after the node has sent a link's removal, and 2 ms before that arrives.

`first_units_count_as_spare` passed on four seeds, but fails on two others after later changes, so it stays a known failure.

**Tests.** `hold_voids_a_first_unit`; `RecoveryQueueTest.NodeThatKeepsAnnouncingItsCutCausesOneRecovery` and `FirstUnitEndsTheLinkToASilentNode`.
