# The former region reviewed a move into another region

- **Found by** an independent model tester, from the code. In simulation, 11 of 30 minimums that changed their terms and then moved into a distant full area were not marked `no_capacity`.
- **Cause.** The pending change delayed both the transfer and the review, and the review then came first. The former region does not know the load of a distant tile, so it committed that tile as reviewed, and the owner skipped its own review.
- **Fix.** Only the owner of a report's tile reviews it. A vehicle's next tile across a border is still reviewed in advance, from the border loads.
- **Test.** `ArrivalRankTest.OwnerOfTheTileReviewsAMoveDuringAChangeOfTerms`.
