# A loss of all gateways was recorded as `suspended`

**Found by** an independent model tester. The dashboard called that a lack of capacity. A loss of coverage and a restart had the same result.

**Cause.** A terminal is suspended whenever its search finds no room, also if it finds no beam. The meter took each suspension for the cause.

**Fix.** An outage keeps the cause that began it. It becomes `suspended` only if the network withdrew or never gave the grant, or once an access node in view has worked for 2 s.

**Test.** `test_loss_of_all_gateways_is_no_lack_of_capacity`.

**Cost.** After another failure, the first 2 s of a real shortage have that failure's cause.
