# Outside terminal hosts

**Problem.** The installed library had no transport, and its example printed its requests. Real equipment must get grants from a running cluster, although a terminal host is trusted widely:
access nodes take its time when they restart, advance their maps for its delay, and accept its entry epochs, its old tokens and its requests.

| Option | Result |
|---|---|
| Give the program a host's credential, and harden access nodes and leaders | One hop less. But its address and keys would be in every node's configuration, each rotation would wait for it, the checks would be spread over three roles, and `check` would lack its history. Not built |
| Keep the terminals in the cluster, and stream their grants to the program | Nothing to distrust, but the library's protocol code would still run nowhere outside. Not built |
| A relay in a customer host, without terminals | The ledgers would list users that no history has, and the API would show no links. Not built |
| A relay beside muted copies of the terminals | Chosen |

The copies hear every map and answer, so they have each user's token, entry epoch and position. The filter takes these from them and needs no state of its own.
They also measure the requests, write the history and the service records, and take over when the program stops. Access nodes, leaders and keys are unchanged, and a standby is the relay's standby.

The enrolment is a field of the host's first row, which is created deleted. That needs no new entry in the registry's log, no snapshot field and no feed: rows already reach every instance and its cache.

Measured with the example, built from the package, on the loopback interface: a kill of its only satellite cost 0.2 s of a 256 kbit/s minimum, by the service record.

**What stands in the way.**

- A map stream belongs to a host, so an enrolment needs a whole customer host, and adding one needs a full stop.
- The extra hop spends the maps' lead of 30 ms. A distant program would need nodes to advance its maps alone; they can only advance all.

## Floors across nodes

An access node tests a claim against the token alone, so a program could hold its minimum on every node in view. Dropping claims beyond `max_links` fails, because a terminal claims before it releases, and cannot release at a dead node.

| Option | Result |
|---|---|
| Drop a claim while the user has twice `max_links` | A refused claim would block the next step of an honest search, and the program could keep twice its limit for good. Not built |
| Count by the program's releases | It can make a node ignore one, by an old time or a malformed row. Not built |
| Pass every claim, and release the excess in the user's name | Chosen |

`FloorLimiter` counts the claims of the last 0.4 s and the confirmed floors in the copy's maps, without failed nodes. A claim beyond twice `max_links` releases another floor: one that the program has released, then one that no map shows, then the oldest.
While the maps show over `max_links`, the user spends a budget of 2 s, which returns at a quarter of that speed. Without budget, the limit is `max_links`. A release has the highest time that the relay has sent to its node, so the node neither ignores it nor the program's next request.
Shares and first units count as links too, and the floors' rates have the same budget: their sum may be twice the minimum, and without budget the smallest floor shrinks until it is the minimum.
A further claim is then cut to what the durable floors lack, unless a plan has proposed it. So a needed handover never waits for the budget.
`skylease_terminal_host_outside_floor_releases_total` counts the releases and reductions. `OutsideRelayTest` has a greedy program and an honest one.

## The resulting design

### The relay

The customer host becomes a *relay* between the program and the access nodes. It keeps its own copy of each terminal, which hears the same maps and does not transmit.
So the history, `check`, the API and the [service records](../docs/service-records.md) show what was granted, on the modelled channel. After 0.8 s without the program, the copies keep its links.
The program follows a [takeover](../docs/machines.md#takeover) by itself. `skylease_terminal_host_outside_host_connected` and `skylease_terminal_host_outside_rejections_total` show its state.

| Not trusted | The relay |
|---|---|
| Clock | Serves the time itself, drops claims over 20 ms ahead or 100 ms behind, and removes requests for earlier maps |
| Users | Removes the rows of users that have no admission on this host, and all requests |
| Ranks | Puts in its copy's token, entry epoch and weight |
| Position | Puts in that of the API, and removes claims at nodes that are out of view |
| Link limit and minimum | [Releases or reduces](#floors-across-nodes) what exceeds them |
| Channel | Limits the loss to its copy's, plus 4 dB for best effort, and the CQI of a claim to two steps below its copy's |
| Demand | Limits it, and the cap of a claim, to the maximum rate |
| Rate | Passes 5,000 datagrams per second, after a burst of 2,000 |

Records count the demand that the program [states in its polls](bugs/outside-demand-is-overwritten.md).

A [datagram](../src/terminal_transport/outside_channel.cpp) is encrypted with XChaCha20-Poly1305. Both ends draw an identifier at their start and count their datagrams, so none can be replayed, and an overtaken one is lost.
The relay sends only to the enrolled address. The cluster stores only the program's [public key](bugs/outside-host-key-in-backup.md).
