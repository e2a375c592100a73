# A region that reached no gateway was invisible to monitoring

**Found by** an independent model tester. With a region's replicas cut from all gateways, requests stayed unanswered, no alert was pending and `status` said serving.

**Cause.** Both only asked whether the region has a leader. The missing invariant is the checker's: a region has a quorum only if a replica also reaches a gateway.

**Fix.** A replica reports `gateways_unreachable` after 3 s without a reply to its probes. On a leader, that fires `SkyleaseRegionUnreachable`. It also makes `serving` false, and the dashboard names it from `has_gateway_contact` of `/v1/status`.
The 300 ms after which a leader hands over are too short for an exit status.

**Tests.** `test_region_without_gateway_contact_is_reported`, `test_health_shows_a_leader_without_gateway_contact`, monitoring/alerts_test.yml.
