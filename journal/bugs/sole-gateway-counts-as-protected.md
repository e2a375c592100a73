# A network with one gateway admits `require_protection`

- **Status:** fixed.
- **Found by** an independent model tester, who killed the gateway of the smallest scenario. The protected minimum had no service.
- **Cause.** The forecast counted gateways only in networks with backhaul limits, but all traffic passes a gateway in every network.
- **Fix.** Protection always needs two gateways in use.
- **Test.** `Backhaul.ProtectionNeedsASecondGateway`, which had asserted the bug. `test_shared_backup_cell.py` and `test_checked_margin.py` need protected minimums, and got a second gateway.
- **Cost.** All minimums of such a network are `unprotected`. They must still fit after an access node's failure, but `check` tests that only for protected ones.
