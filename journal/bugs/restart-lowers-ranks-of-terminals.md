# Customers counted as vehicles, and arrivals were not saved

**Found by** independent model testers. After `down` and `up`, later arrivals displaced the earliest customers. A customer that only
a cell covered got `no_coverage`.

**Cause.** Every external terminal reported itself as moving, and a moving terminal took its host's start as its arrival. A
restart or `apply` also counted as an entry into a cell. The missing invariant is that a rank falls only for a real move.

**Fix.** A customer is stationary until it moves while a region can hold it. Hosts save each minimum's tile, move epoch and
arrival epoch, and search a vehicle's route for its entry into a cell. Customers that an earlier version stored keep their rank, but
count as moving until their next admission, because nothing shows whether they moved.

**Not changed.** A vehicle's rank still falls up to 2 s before it moves, because its claims in that time are for the next tile.

**Tests.** `CustomerRequestTest.CellAdmitsStationaryCustomers` and `RestartedVehicleTest`.
