# A terminal that awaited its acknowledgement kept a removed floor

- **Found by** the regression `failover_on_slow_disks_and_a_lossy_relay`, as `unadopted_claim`.
- **Cause.** A floor that a plan removes stays as a claim until its terminal releases it. No part of a requesting terminal managed floors, so the claim lasted until a leader adopted it.
- **Invariant and fix.** Every floor has an owner in the terminal. A terminal that has never been acknowledged releases an offered floor that the plan no longer has.
- **Not fixed.** The claims of admitted users still wait for an election on slow disks.
- **Test.** That regression with seed 1.
