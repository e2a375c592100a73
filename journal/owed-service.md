# What was owed, and to whom

**Problem.** Only terminal hosts wrote service records, and the reader filled a gap from the records beside it. A host that is down sees no admission, release or sale.
So a downtime was omitted after an admission, counted for the seller after a sale, became unknown after a cancellation, and expired with its neighbour.

## Where the changes are recorded

| Option | Result |
|---|---|
| A returning host dates the changes that it missed | The feed has only each row's last version, so two sales in one downtime are one. A host that never returns records nothing. Not built |
| A history in each row | It changes the result of the log's entries, and so needs a flag in each entry. Rows grow, and have a limit. Not built |
| The registry's leader writes a record after each commit | A crash between the two loses it. Not built |
| Each replica writes the record while it applies the entry | Chosen. The state machine is unchanged |

A `CHANGE` depends only on the log, so all copies have one key, and a replay repeats it. A snapshot has those that the launcher has not stored.
Launchers collect them from their replicas as from their hosts. An earlier release stores and forwards the new kinds without reading them, so the file's format version stays 1.

Equal records from several origins exposed a tie: two stores could each keep their own copy, and a third could then get neither. The origin now breaks the tie.

## How the reader combines them

[obligations.cpp](../src/usage/obligations.cpp) makes two lists of periods: whether a minimum was owed, and the fleet. [usage_report.cpp](../src/usage/usage_report.cpp) lays the hosts' records and downtimes over them.

| Case | Rule |
|---|---|
| The host applies a change within 2 s of its commit | The host's epoch holds, so the records still agree with `check` to one epoch |
| It applies the change later, or never | The commit holds. A record from before a release, by its generation, no longer counts |
| A terminal is acknowledged before the registry commits that | The record starts the minimum |
| The leader's clock was unconfirmed | The host's epoch holds at any distance, if the host applied exactly this change |
| `recover` or `restore` discards a change | It holds until then. A `RECOVERY` record returns the decision to the host's records |
| A terminal has no `CHANGE`, as under an earlier release | The adjacent records decide, as before |

## Evidence and cost

`UsageOfFleetsTest` sells, releases and changes 96 customers while hosts are killed with all their instances, lose their disks, are cut off or drained. It samples the registry's rows,
and compares each fleet's owed time with those, and the outages with the checker's. Of its first 36 seeds, one showed a fault of the design: a host that lost its disk before any uptime was stored
had its served time counted as an outage. An admission now counts as evidence that the host ran.

A wrong guess in that test: the checker's `guaranteed` epochs are no reference for owed time while a host is down, because they last until the terminal learns of a release.

Each admission, release and change of fleet adds one row on every machine. A replica whose launcher stores nothing keeps up to 500,000 of them, also in its snapshots.

**What remains.** The downtime of a host without a standby is unknown until the host returns, because the other machines cannot tell it from a partition.
