# A request was decided before its move

**Found by** independent model testers. One update with a position and an admission was often decided at the old position. The
terminal entered a full area, or stayed in the wrong region.

**Cause.** A move takes effect in the next epoch, but the request left in the current one. The missing invariant is that commands
take effect in their order.

**Fix.** A new request waits for the epoch of the last move. A later move does not postpone a bound terminal's request, so
moves in every epoch cannot starve it. A terminal also reports after an acknowledgement from a region that does not own its tile.

**Cost.** Up to 100 ms for a request that follows a move.

**Test.** `CustomerRequestTest.RequestWithAMoveIsDecidedAtTheNewPosition`.
