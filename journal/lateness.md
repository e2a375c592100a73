# Lateness of terminal hosts

[cpu-shortage.md](cpu-shortage.md) has the later work, which replaced the recovery rates below.

## Problem

At full size on real processes, a few hundred milliseconds without CPU time started a collapse that
lasted for the rest of the run. Hosts timed out maps and closed their sessions, access nodes sent
their full state again, and every idle user asked for a unit. That work made the hosts later still.
One run counted 173,000 map sessions and 41 million lost links.

## Experiment

The load of `zanthe.toml` ran for 42 s on a 32-core virtual machine that other jobs also used. A
script sent SIGSTOP and SIGCONT to all processes of a role. Each row is one run, and includes the
changes of the rows above it. The stops differ between rows.

| Change | Stops | Lost links | Result |
|---|---|---|---|
| Sessions outlast missing maps; timeouts exclude the host's own stalls; a congestion window for reports | hosts 0.4 s and 1 s, all nodes 0.7 s, access nodes 0.4 s | 4.1 million | 4,688 sessions. The first three stops passed. The last broke three promises |
| A 1.2 s map timeout when many nodes are silent together; idle users recover through paced restores, without the leader | access nodes 0.4 s and 1 s, gateways 0.5 s | 6.2 million | Failed from the first stop: 9.7 million restore rows, and hosts behind their timers for 12 s each |
| A congested host starts few recoveries, restores only minimums, and treats `no_gateway` as a missing map | access nodes 0.4 s, gateways 0.5 s, all nodes 0.7 s | 27,000 | No violation. A minimum lost 1.3 s on average in 1.6 s of stops. The p99 wait of best-effort demand was 2.2 s, the longest 4.7 s |

The last run also had CPU affinity and the first step of [edge-cpu.md](edge-cpu.md), so it does not
show the gain of the congestion rules alone.

The second row was a wrong guess: that recoveries would be harmless once they bypassed the leader.
Two million of them delayed the maps by more than an epoch. A late map gives no right, so no recovery
finished, and each was repeated.

## Decision

A congested host keeps its links and limits its reactions; [terminal.md](../docs/terminal.md) has the
rules. The cost is a gap in one promise: if many access nodes really pause together for less than
1.2 s, only the first 4,000 links per host start a recovery, so the other idle users get no unit. The
alternative, measured above, interrupts minimums for many seconds.

The limit on best-effort restores was added afterwards, and has not been measured by itself.

## Deferring recoveries instead of skipping them

A congested host now queues the remaining recoveries. In a simulation with 6,000 mostly idle users under a
cell, a 0.4 s pause of all satellites gave 5,506 `slow_restore` violations before and none after.

At full size, 38 s of the load of `zanthe.toml` ran on real processes, with a 0.4 s pause of all satellites
and a 0.5 s pause of all gateways. Each row is one run on a shared machine. All three are invalid because of
generator lag, and their load differs, so they are weak evidence. The old code was not run on this scenario.

| Fast rate of 50,000 per second and host | Load average | Availability | `unserved_minimum` | `slow_restore` |
|---|---|---|---|---|
| Whenever no map or timer is late | 59 to 69 | 97.3% | 0 | 2.7 million |
| The same, for the first 1.7 s | 48 to 122 | 94.9% | 16,352 | 2.3 million |
| The same, for queues of at most 10,000 (chosen) | 20 to 29 | 98.6% | 0 | 1.3 million |

Feedback from late maps did not make the fast rate safe, and the machine could not serve 2 million
recoveries in 2 s in any case. After a pause of the whole network, most idle users get their unit late.

## Radio loss

With 1% radio loss, 120,000 simulated users lost 1,565 links to map timeouts in 25 s at `baseline`.
They lose none now that a host asks for a missing map after 14 ms.

## The resulting design

### Lateness and congestion

[mass-recovery.md](mass-recovery.md) has the later rules for nodes with many users.

Lateness [must not cause work](../docs/design.md#cpu-shortage) that makes a host later, so timeouts exclude the host's own stalls. Links normally drop
after 240 ms without maps. They are kept for 1.2 s if the node is often late, or if the host is *congested*: it was far behind, or many nodes
were overdue together. Grants expire in either case. Users with units on a silent node recover at once, and the recoveries of idle users
are [paced](timeout-chains.md#deadlines). Beyond the first 512, they use [group grants](group-grants.md#turns), and claim only if they have no
running link or no turn has worked. If no map has granted the turn, the linked beam is full, so the claim goes to a random visible beam with a quarter of its units free.
