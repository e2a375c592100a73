# A restarted access node granted no claim without a leader

**Found by** an independent model tester. While no controller ran, the minimums under a restarted access node stayed unserved, as did those of
terminals that moved beyond the advance fences. `check` excuses that outage as `no_quorum` or `no_term`.

**Cause.** A node granted a claim only under a term that its incarnation had accepted. The term is no part of a claim's authority, which is the
token: a fenced node accepts the tokens of every earlier leader too. The term only labels the grant.

**Fix.** A node that has asked for a term for 800 ms in vain grants claims under term 0. It still accepts no plan, and no fence that a quorum has not
confirmed for its incarnation. The leader adopts the claims when it returns. The wait keeps a term on every grant while a leader answers.

**Rejected.** Any other label can be stale. The highest term that a host has seen can be below one that only the earlier incarnation accepted, and no
running node can tell those two histories apart.

**Cost.** Both checkers now read term 0 on a grant with the origin `restore` as no term, unless the incarnation had accepted a plan of the region. A model reviewer required that
condition. `check` knows no end of an incarnation that was followed by another, so it tests that one only until its last plan. The `check` of an earlier release counts such a grant as `stale_term`.

The exemption `no_term` remains in both checkers, although the system now needs it only for the first 800 ms.

**Tests.** `ClaimTest.IsGrantedWithoutATermIfNoLeaderAnswers` and `test_restart_without_leader.py`. `SafetyTest.OnlyAClaimOnAnUnfencedIncarnationMayLackATerm` and
`test_only_an_unfenced_claim_may_lack_a_term` keep the checkers strict for all other grants.
