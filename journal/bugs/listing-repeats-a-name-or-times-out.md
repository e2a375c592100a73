# A page showed one name twice, and a small fleet's listing timed out

**Found by** an independent model tester, with 20 to 80 ms between machines.

**Causes.** A page merges queries that are answered at different times, between which a name can move. It had no deadline. A host learned the fleet of a row only by listing it, 4,096 rows per round trip, so the first listing among 800,000 customers took 15 s.

**Fix.** A page ends before a name's second occurrence, and after 2 s of queries. A host notes the fleet when it stores a row, so one query covers all of its customers.

**Rejected.** One instant for a whole page. All hosts would have to keep old versions of their rows, and a listing of several pages would still not be of one instant.

**Tests.** `test_names_of_a_page_are_unique`, and `test_small_fleet_among_800000_customers_is_listed` at full size.

**What remains.** The first filtered listing after a host's restart or takeover still needs a query per 4,096 rows, over several pages.
