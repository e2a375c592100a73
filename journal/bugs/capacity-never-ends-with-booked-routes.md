# `capacity` never ended with short booked routes

**Found by** an independent model tester. With `book_route` and a run of 34 s, or a `departure_s`, the command allocated 175 MiB per second and never answered.

**Cause.** Each round of repeated requests advances the replay's clock by 20 s, but routes kept the scenario's times. Once the clock had passed a route's end, its bookings took no capacity, so every copy fitted.

**Fix.** Before the clock advances, the replay postpones all routes alike, so that no part of one expires. The delay doubles each time, because each step replaces all bookings.
Stopping the clock at the first route's end was rejected: the forecast needs the time to reclaim unused quotas.

**Test.** `test_capacity_is_independent_of_the_end_of_booked_routes`.

**Cost.** The bookings are replaced a logarithmic number of times. That was not timed for large fleets.
