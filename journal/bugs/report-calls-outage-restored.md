# The report called a 20 s outage restored within 2 epochs

**Found by** an independent model tester, who killed all gateways and then split a region. The report also had `no_quorum` for the new region before it existed.

**Causes.** A user without a usable access node had no recovery time, and was therefore not late. The quorum of every region was replayed from time 0.

**Fix.** As the definition says, a user with demand and no working grant is late. `no_quorum` starts with the region and the window.

**Tests.** `test_report_does_not_call_long_outage_restored`, `test_region_has_no_quorum_loss_or_tile_before_its_split`.
