# Each region sold all gateways to best effort

**Found by** reading the forecast's design. Two distant regions admitted 100 floors where the gateways carry 54.

**Cause.** A region tested best effort against all gateways together, but knew only its own users. It also published tiles only within a beam's diameter, although feeder links and the gateways of bent pipes are shared farther.

**Fix.** Under gateway limits, each region publishes its total rate to all others, in a row that older programs ignore. It admits while its unconfirmed admissions, summed over the other regions, still fit. During a cut,
each side thus takes at most its regions' part of the room. Tiles are published as far as they can share a feeder link or a gateway.

**Test.** `test_distant_regions_share_the_gateways`.

**Cost.** With gateway limits, a region whose load changes sends each other region a message every 0.4 s. While one of N regions is silent, each other region can take only 1/N to 1/2 of the room. Networks without backhaul limits are unchanged.

**What remains.** Two regions that share beams admit 247 or 248 users where one admits 244. A published load is a clear-sky rate that matches the tile's users only on average over its links.
Matching it at the tightest sample gave 247 to 253 in four seeds, and matching it at the worst SNR 230 to 235, where one region admits 244 to 248. Neither was kept.
