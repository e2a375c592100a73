# A region decided requests for tiles that it did not own

- **Found by** independent model testers: an area that was full at 211 minimums admitted 476 users that had left, released and returned. A move with a higher minimum also bypassed admission control.
- **Cause.** An old redirect or binding led the request to a region whose forecast lacked the tile's load.
- **Invariant and fix.** Only the tile's owner decides. Another region redirects a new user, or transfers an admitted one with its old terms. Redirect notices end the resulting cycle.
- **Cost.** A returning user's request takes two redirects, each with a commit.
- **Test.** `UserLocationTest`. `TokenTest` had a region admit another region's tile, and now reports a tile of the region that it asks.
- **Numbers.** The four reproductions of the return passed once. With this change alone, a full area still accepted 230 of 500 moves with a higher minimum, probably because the terminal sent the request before it moved.
