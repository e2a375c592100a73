# A terminal's CSV named the buyer for days before the sale

**Found by** an independent model tester. An export of the earlier day alone named the seller.

**Cause.** Every row had the fleet of the period's last record.

**Fix.** A terminal's usage is divided into memberships. The day of a sale has two rows, and an outage is divided at the sale.

**Test.** `test_csv_names_the_seller_for_days_before_a_sale`.
