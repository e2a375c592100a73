# `/v1/events` stalled for 60 s after deletions during a takeover

**Found by** an independent model tester, with 2,000 deletions and 20 to 80 ms between machines.

**Cause.** After a takeover, a stream lists all terminals again, which omits the deleted ones. It read each of those with a round trip of its own, within one poll, and the server closed it after 60 s.

**Fix.** A listing can name up to 250 users, and one poll reads one such batch. A node of an earlier release ignores the names, and the stream then ends with an error.

**Test.** `test_streams_have_the_changes_and_deletions_during_a_takeover`.
