# The leader moved traffic to satellites that its terminal host could not reach

**Found by** an independent model tester, who cut the path between two of three machines. Of 100 best-effort users, 23 to 34 lost their grant for up to 3.4 s after every 1.2 s of service, while the cut lasted.

**Cause.** The leader reached the satellite, so it confirmed the move and ended the working grant. The terminal never got a map, so it reported no lost node. It claimed a share after a growing delay, and the leader moved that again.

**Missing rule.** A node can serve a user only if it reaches both the leader and the user's host.

**Fix.** An access node lists the hosts that have acknowledged no map for 1.2 s in its acknowledgements to leaders, and probes them until they answer. For their best-effort users, the planner treats it as unresponsive,
and at once plans again those that it has just moved there. If none of a user's links reaches its host, the host is slow or down, and plans continue as before. The same test has no gap of over 0.5 s.

**Failed attempt.** The first version required every node in view to miss the host. A rising satellite has not noticed a slow host yet, so users moved there, and `CpuShortageTest` lost a link.

**Limit.** A node learns of the cut only once it has a link of that host. Users that move there in its first 1.2 s lose their grant until their terminal claims, or the report arrives:
`GatewayPathTest.KnownIssueAcknowledgementOfAFirstLinkReportsItsUnreachableHost`. If all their links are on such nodes, only the terminal acts.

**`check` passed**, because promise 4 starts at a dropped link, and these users kept theirs. It has no deadline for best-effort demand on a held link.

**Cost.** One field in `SessionSegment`, which older programs ignore. One scan of the region's users in each epoch in which a node lists a further host.

**Tests.** `GatewayPathTest.HostIsReportedAsUnreachableUntilItAnswersAProbe`, `PlannerClaimsTest.BestEffortTrafficLeavesAndAvoidsNodesThatMissItsHost`.
