# A batch update of booked terminals aborted the registry's leader

**Found by** an independent model tester. An update of 480 terminals with 8 bookings of 64 waypoints each ended the leader at `message.size() <= max_message_bytes`, up to six times in a row.

**Cause.** A page of the feed was bounded in bytes, but a push only by 500 rows.

**Fix.** Both get their rows from `CustomerTable::read_feed`, which has the bound. Rows that exceed it wait for the next poll. [host-feed.md](../host-feed.md#every-message-with-a-variable-size) lists all other messages.

**Test.** `HostFeedTest.UpdatesOfTheLargestRowsEndNoNodeAndStarveNoRow`.

**Cost.** None.
