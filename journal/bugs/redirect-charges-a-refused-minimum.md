# A redirect charged a minimum that was refused

**Found by** the registry's search. In seed 81000075 of `BookingsTakeEffectOnce`, four bookings of under 300 kbit/s got `no_capacity` in an almost empty area.

**Cause.** A user was refused 3 Gbit/s, moved, and asked again. The region's redirect kept the terms of the refused entry, and the registry charged them as a departing minimum until the destination had answered its inquiry.

**Fix.** The redirect of a user that is not admitted has no terms.

**Test.** The search now fails at any charge of a minimum that fits nowhere. The seed is in `test_registry_seeds.py`.
