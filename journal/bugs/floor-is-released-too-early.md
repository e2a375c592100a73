# A terminal released a floor for one that it could not rely on

**Found by** the fault search. Each case was a `displaced_minimum` without a notice.

| Scenario | Trace | Missing rule | Test |
|---|---|---|---|
| `late_access_nodes_withdraw_a_floor` | A release waited for 250 ms in a late node's queue. The terminal forgot it after 140 ms, saw the floor in the next map, and released its other floor | A floor with an overdue release replaces no other, until a later claim is granted or the node would discard the release. If it is needed, the terminal claims it again | `LateNode.*` |
| `single` 9700228 | At the start of rain, a minimum left a contended beam for its best-effort units on another. Their grant lasted one epoch, and that node's map was the last of a burst, 3 ms late | A working floor stays until a map shows its successor on an uncontended beam as a floor | `FloorRelease.ContendedFloorStaysUntilAMapShowsBestEffortUnitsAsAFloor` |
| `no-fault` 9400195 | A terminal released a second floor 20 ms before its first epoch. Rain broke the other floor in that epoch, and the review that took the second one back came 29 ms later, after an early map | A new floor stays until the channel of its first epoch is known | `SecondFloor.StaysUntilTheChannelOfItsFirstEpochIsKnown` |

The last mechanism is also the one that was traced in `fade_follows_the_release_of_a_second_floor`, which a change of timing had hidden before this fix.

**Cost.** A minimum that leaves a contended beam voluntarily frees its units one epoch later. A new second floor is released up to 22 ms later, for the same map.
