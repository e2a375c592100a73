# Grants with an outdated modulation are jammed (open)

**Found by** an independent model tester: `interfered_grant_epochs` in `shells_cross_without_controllers`.

**Cause.** The planned SINR held in every traced grant. Each had a modulation above it, which the SNR alone would still have supported.

- Three traced users had become idle while no leader ran. Their leases kept units and modulation until they expired after 15 s. Those whose
  demand returned claimed units elsewhere.
- In `several` 640178, terminals adopted their old floors when all gateways returned after 16 s, and corrected the modulation in the next map.

The missing invariant is that no units are granted at a modulation that their terminal knows to fail.

**Untried.** The terminal could revoke such a lease while it fails. The revocation must keep the lease's origin and terms visible, and lapse when
the channel recovers. Recording the grant as discarded would only hide it from the checker.

**Test.** `known_failures/shells_cross_without_controllers`, an expected failure.

Four more seeds of `several` (4100099, 4100187, 4100249, 4100362) all have a cut of over 16 s. In two of their traces the failing version is a plan that
follows the node's return, which a revocation without a leader would not cover.
