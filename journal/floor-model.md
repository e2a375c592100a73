# The Spin model of the floor table

## Problem

Plans, claims, releases and preemptions change one table in any order. Simulations sample few of those orders.

## Options

| Choice | States | Decision |
|---|---|---|
| Two users, both planned and delayed, renewals of 2 epochs | Over 1.2 million; deeper than 2 million steps | Rejected |
| Three instances: delayed claims, renewals of 3 epochs, three users | 224,000, 185,000 and 180,000 | Kept |

Counters are renumbered around the one held datagram and quarantines count down, so runs need no bound. The model has one beam. It
omits restarts, the age limit of claims, preemption delays and a terminal's move between two nodes.

## Findings

No double grant, harm or revival was found. A further property, the progress of the highest rank, gave two counterexamples.

- If only claims that ask to preempt may cut, an accepted claim can wait forever. A waits for a quarantine. C is accepted against the
  lower rank B, but takes a free unit that was counted for A. The held floors fit, so B is never cut. Every accepted request must
  therefore be able to cut. This is the variant `ONLY_PREEMPTING_CLAIMS_CUT`.
- A small request can take available units while a larger one of higher rank waits, and gets a long renewal if the beam is not
  contended. With releases and claims in between, the wait exceeded `2 * GRANT_EPOCHS - 1` maps, also when requests were granted
  strictly by rank. The model therefore bounds only maps that grant no other request.
