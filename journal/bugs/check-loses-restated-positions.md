# `check` lost the positions of customers with a standby

**Found by** the check from outside, and by a 10-minute run on five machines. After one machine's restart, `check` reported an availability of 37%, 1,027 `unserved_minimum` and 5,207 `slow_restore`, although every minimum had its grants.

**Cause.** For a host with standbys, the checker took a position only from the instance that had the duty in the row's epoch. After a rotation, a file restates each position with its original epoch, which precedes the restated assignment.
So every window that did not begin with the host's start lacked the customers that had not moved in it. That is every window but the first after 10 minutes, and all of them once retention has deleted the first segment.
Coverage, outages and `explain` used the same positions. The histories were complete, and no test had a second window with standbys and customers at rest.

**Fix.** A tenure that starts with its file takes that file's earlier rows too. They apply once the previous tenure's duty has ended. The recorded run now keeps all promises in both windows.

**Tests.** `test_window_has_the_customers_that_last_moved_before_its_segments`, and for the order of two instances `TakeoverCheckTest.RestatedPositionAppliesAlthoughItPrecedesItsFile`.
