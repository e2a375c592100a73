# Faults and backups that cover all machines

## Problem

`fault` and `backup` acted on one machine. An operator ran `backup` on each in turn, and if most replicas of a region moved between two of them, the restored region had no leader.
`fault cut host:NAME` left the machine's terminal hosts connected, so it tested no read lease.

## How a command reaches another launcher

| Option | Outcome |
|---|---|
| Through the registry's log | Both commands are needed most while the registry is down, and a backup is no small entry |
| The launchers' datagrams | Would need its own fragments, repeats and replay filter |
| The other machines' HTTP APIs | Optional, on loopback by default, and with a token per machine |
| **TCP between launchers, with the requests of the Unix socket** | Chosen. The callee's first frame has a fresh nonce, so a request cannot be replayed. It also shows that the launcher runs: a paused one never gets the request, and cannot execute it later |

## Faults

One launcher resolves the selectors, and sends the targets and the time. Each launcher keeps the effects of its own nodes only. Keeping all, as for a scenario's faults,
would leave a node dead in the others' view after `down` has ended its fault. A delayed fault is resolved by all launchers, for one step time, so they agree as in a scenario.

## Backups

No instant is common to all machines, and none is needed: each snapshot is taken after the command began, so a majority of each group has every entry that was committed before.
What must not differ is the layout. The command reads each launcher's layout version before and after the snapshots, and repeats them if one has changed.

A snapshot is a set of open descriptors with their sizes, so it needs no space and no pause. The machine of the command keeps the old place in the backup, and the others are in `hosts/NAME`.
Scripts that back up and restore each machine by itself therefore keep working. The test whether a replica may be omitted now reads the logs in the backup, where it used to trust the other machines' metrics.

A backup that lacks a majority because machines are down is still written, since it is what an operator wants before `recover`. The command exits with 3.

## HTTPS

OpenSSL is in the module that only the launcher loads. The certificate is followed by a thread of its own, because restarting a launcher restarts its nodes, and a read on the I/O thread
could hang with a disk. `Client.from_directory` pins the leaf certificate instead of checking a name: `api.json` has the bound address, which a certificate rarely names.

## Drain, restart and replace

These acted on the local nodes only, and named the machines on which to repeat the command.

| Option | Outcome |
|---|---|
| A `get_next_action` in the registry's leader | Not built. It would outlive the operator's process, but `replace` and `restart` are needed most while the registry has no quorum |
| Send each changing request to the node's launcher, and read the state locally | Only a node's own launcher knows whether it is dead or paused, so every procedure would need two views |
| **Run the unchanged procedure for one machine after another, with all requests forwarded** | Chosen. It is what the operator did by hand |

The other launcher holds its machine's operation lock for the command, as a lease of 20 s that each request renews. A request without the lease is rejected, so a command that was
paused or cut off cannot act later, or after that launcher has restarted. A forwarded restart can arrive up to 10 s after its quorum check, in addition to the local limit of 2 s.

An unreachable machine is skipped and named, as for `fault`. Two commands on different machines with different targets can still run at once; each repeats its quorum check before a restart, under a [restart intent](bugs/concurrent-replace-erases-majority.md).
`recover` stays local, because it must start on all machines at the same time.
