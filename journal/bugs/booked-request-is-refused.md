# A request within a booking is refused

An independent model tester found three ways in which a ship was refused its booked rate with `no_capacity`.

| Trigger | Cause | Fix |
|---|---|---|
| One satellite is down, or later visitors fill the port | The registry granted the hold, but the region still needed free units on two access nodes | The verdict carries the booking's rank epoch. The region still tries to reserve, and commits the request if that fails or expires. The terminal then claims its floor by rank |
| The same, if the units were free | The higher minimum ranked from its request, behind the visitors | Its admission epoch is the later of the old one and the booking's |
| 2.5 dB of rain in an empty port | Rain above the fade margin ended the cover, so the request was tested beside its own booking | Rain no longer matters for a request. The charge still counts with its rain |

A booking without `require_protection` now also covers a request with it, unless the booking is `unprotected`.

Tests: `test_booked_requests_are_granted_in_an_overfull_port`, and `HoldAuthorityTest.RequestWithinABookingIsGrantedInRainWithTheBookedRank`.

Cost: `ChargeReply` has a new field, which an earlier release ignores. A region or a registry's leader of that release behaves as before. A first admission within a booking ranks from that admission,
as the manual says, so in an overfull port it is granted and then suspended.
