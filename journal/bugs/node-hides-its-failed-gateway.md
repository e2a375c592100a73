# A terminal gave up its working copy for a floor whose gateway had failed

**Found by** the fault search: `contracts-single` 17000038 and `backhaul` 13000657, as `displaced_minimum` without a notice.

**Cause.** Without enough standby capacity, no grant of a node works until other gateways have leased its floors. Its maps showed a missed probe for one epoch only, so terminals released their second floors.

**Fix.** The maps show a missed probe for as long as the held floors need the lease of a suspected gateway.

**Tests.** Both scenarios, in `former_seeds/`. The second still fails with some other seeds.

**Cost.** Terminals keep second floors for up to 1 s after such a failure.
