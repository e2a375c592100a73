# A move that preceded the leader's decision was not reviewed

- **Found by** an independent model tester. Of 600 terminals that moved just after a request, 3 kept the mark `unprotected` of their old position, or lacked it.
- **Cause.** The leader decides at the request's position. It took a move as reviewed if its epoch was not after the admission epoch, which holds for a move during the request's journey.
- **Fix.** A report that asks for a token is reviewed whenever its tile is not the admission tile. Only a move after the admission epoch lowers a rank, as before.
- **Cost.** A minimum that does not fit in a tile next to its admission tile is reviewed at each renewal of its token.
- **Test.** `ProtectionMark.FollowsAMoveThatPrecedesTheDecision`.
