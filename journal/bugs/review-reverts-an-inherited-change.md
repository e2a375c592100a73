# A new leader's review reverted a committed change

- **Found by** an independent model tester. A leader was killed just after it had acknowledged higher minimums, whose users then moved. 5 of 67 were back at their old terms 3 s later.
- **Cause.** A review proposes a copy of the user's committed entry. The new leader had not yet applied the entries that it inherited, so the copy was older than the log's last entry, and replaced it.
- **Fix.** Reviews wait until the leader has applied all earlier terms, like every other source of proposals.
- **Cost.** A review during a failover waits for the term's first commit, as its token already did.
- **Test.** `MoveReviewTest.NewLeaderKeepsTheChangesThatItInherits`.
