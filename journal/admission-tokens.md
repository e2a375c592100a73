# Admission tokens, advance fences and ranks after a move

## Problem

An access node must grant a claim without a leader, so it needs a proof of the admission and a term of the region. With every
controller down for 5 minutes, availability was 11%. A convoy that was admitted far away displaced the users of a full town.

## Tokens

The tag is libsodium's SipHash-2-4 with 64 bits, from the static library that the transport already links. Tokens travel in a
field of their own, so answer rows did not change.

| Renewal | Result |
|---|---|
| Repeat the admitted request | Not built. Without a leader, each terminal would repeat it at the request interval, with a history row each time |
| A flag in the report | Chosen. Reports have a window, and no deadline. In a 30-minute run of 2,471 minimums, the longest gap between tokens was 840 s |

The same flag makes the notice of a lowered rank reliable: a moving minimum asks until it is answered, also by a new leader, so
the leader needs no retransmission state. On one machine the run key changes at each `up`, so the state directory stores the
token key.

## Advance fences

An ordinary fence opens a session, which wakes the satellite and enters the session counts that govern settling and leadership
transfers. The advance fence is one request and one reply. The target area is each populated tile group plus 250 km.

Simulation of the Zanthe network with 1% of its users, 10 regions and 25 s: about 1,700 pairs of satellite and region got their
first term this way, by 3 s. `perf` attributed 0.1 s of CPU to the fencers of all 10 leaders together. The relay model can also
build a satellite mesh for a reply; that cost was not separated from other traffic.

## Ranks after a move

The forecast refuses everyone in an overfull tile, so a test at every tile change would lower the ranks of all ships that drift
in a full harbour. The ledger therefore stores the tile of the last decision, and that tile and its neighbours are exempt. A
convoy of 1,200 ships at 2,000 km/h lost its rank 702 to 986 s into its 1,800 s approach; none of the town's 1,271 minimums did.
A vehicle that crosses a full area is [ranked again in every tile](floor-table.md), at the cost of one commit each time.

## The resulting design

### Signing

A [token](entry-ranks.md#rank-and-tokens) has six `u32` values: user, sequence number, minimum rate, admission epoch, expiry epoch and
priority. Its tag is SipHash-2-4 with 64-bit output over them, with the cluster's token key.

The token key is derived from the run key. Only the credentials of controllers and access nodes contain it, so any of those can
sign a token for any user, and a terminal host cannot. A state directory without `--host` keeps the first token key in
`cluster/token.key` (mode 0600), so that stored tokens stay valid after `down` and `up`.

A token authorizes a floor of up to its minimum rate on each access node. A release, and a share on a leased link, need none.
A released user's token remains valid until it expires.
