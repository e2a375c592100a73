# Shares of the gateways refused best effort that fits

**Found by** an independent model tester, after the fix of [regions-each-sell-the-gateways.md](regions-each-sell-the-gateways.md). With 8 regions and room for 3,375 floors, 53 to 66 of 3,200 requests in one region were refused without a fault.

**Cause.** A region took one Nth of the remaining room per round trip of receipts, so a fraction f took N ln(1/(1-f)) round trips. A request is refused after 4 s.

**Fix.** A region with deferred requests publishes a *claim* for them, in a row that older programs ignore. All claims together take at most 7/8 of the room. The region uses its claim once every other region has confirmed it:
their receipts carry their earlier admissions and claims, and their later shares exclude the claim. A claim that is not confirmed in 1.5 s is withdrawn. In the simulator, 48 regions admit 3,300 of 3,300 within 2.2 s.

**Not built.** Waiting while receipts arrive still takes time in proportion to N, and passes the 20 s of `commit_timeout` with enough regions. If idle regions ceded their shares, the failure of one busy region would stop all others.

**Cost.** The claim of a region that fails or is cut off reduces the others' shares until it publishes again. Each receipt and its request repeat two rows.

**Tests.** `test_idle_regions_leave_the_gateways_to_a_burst` (375 of 530 before) and `test_simultaneous_bursts_fill_the_gateways`.
