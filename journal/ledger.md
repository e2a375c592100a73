# The admission ledger of a region

## Problem

An acknowledged admission must survive a failover, while links, leases and demand change far too often to replicate.
Raft therefore replicates only the last answer that the region gave each user. A new leader reads the leases back from
the access nodes. [consensus.md](consensus.md) has the choice of the log, and [admission-throughput.md](admission-throughput.md) its speed.

## The resulting design

### A request

A request below the ledger's sequence number is ignored, and one equal to it gets the committed answer. A region that has
transferred the user answers with a redirect. So does one that neither holds the user nor owns its tile, after it has committed the redirect. Any other request of a user that is not admitted takes four steps:

1. The region's forecast admits or refuses best effort. A minimum needs a [hold](holds.md) of the registry.
2. For a minimum, the planner sends two *tentative* leases: the floor to one access node, and the
   failure headroom to another, on beams where both fit beside its other reservations. After three rejections the request is refused, and after 1.5 s without replies it gets `commit_timeout`.
   If it was rejected or lacks a link or units while an access node in view does not answer, as in an area without users, the leader first waits up to 1.1 s.
3. The answer, a refusal too, is committed. One sequence number therefore has one committed answer, whichever
   leader gives it.
4. The answer is sent. Any leader sends a first acknowledgement only after the plan with the user's lease, and that of a minimum
   3 epochs later, when its first grant has arrived. If the planner finds no link or floor for 1 s, or runs no pass for the user in 10 s,
   the acknowledgement leaves without one, so that the terminal can claim.
   A refusal has a reason and a random retry delay of 5 to 20 s.

A release, a later request or a move to another tile ends an undecided request at once, whatever that waits for.
A terminal repeats an unanswered request or release after 250 ms, or later if the leader states a backlog. Admitted users who ask
again are answered before new users, who [wait while the planner is late](overload.md#newcomers).

### A release

A terminal sends a first request to the region of its tile, and is then *bound* to that region: all requests and releases
go there, or follow a redirect that has their sequence number. Only a committed refusal or release ends the binding.
Every region that holds the user is therefore on the path of its release.

A request after a release waits until that release is committed, even if the terminal has moved, and for as long as
the old region has no quorum. An unbound terminal sends no release.

### Transfers

A vehicle that reports a tile of another region, or a user whose tile was [split off](growth.md#steps-of-a-split), moves in three commits.

1. The old region commits `transferring`, and raises `transfer_count` to at least the current epoch, so that no version repeats after a lost log.
2. The new region commits `admitted`, if (sequence, `transfer_count`) exceeds its own entry's.
3. The old region commits `transferred`, redirects the terminal, and serves it for 3 s more. A user with a rate limit can get that limit from both regions, so it is served for only 0.7 s more.

Each message is repeated until the next step commits, by a new leader too. A transfer is never refused. A move within a region
commits the new tile or cells, so a new leader charges the user there. A minimum's rain is committed too, if it exceeds the fade margin.

A region that redirects a terminal also sends its `transferred` entry to the destination. If that has a redirect of its own without a higher version,
it treats the user as new. This ends every cycle of redirects, such as that of a user who releases elsewhere and returns.
A region never decides a sequence number up to one that it has redirected, so a late request cannot follow its own release. A terminal therefore follows a redirect under its next number.

### Ledger format

A Raft entry and a snapshot are both a `LedgerBatch` of
[ledger.proto](../src/controller/ledger.proto), format version 4. A row has 24 values: a request row of
[messages.proto](../src/protocol/messages.proto), then `transfer_count`, the state (0 admitted,
1 refused, 2 released, 3 transferring, 4 transferred), the reason, the destination region, the admission epoch, the
highest redirected sequence number, and the reason of a refused change. Uplink terms add three values. Applying a row replaces the user's entry. Older versions have no redirected number. Rows of versions 1 and 2 are read with
priority 0, weight 1 and no rate limit, and those of version 1 with the admission epoch 1.
