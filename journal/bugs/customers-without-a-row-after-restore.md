# After `restore` or `recover`, customers were listed but could not be changed

**Found by** an independent model tester, who paused one launcher for 1.5 s during a backup. The project's outside check had shown the same after `recover --registry`.

**How it showed.** Customers were served and listed as current, changes got 404, and their names were issued again. A host whose enrolment was lost stayed a relay, and could get ordinary customers.

**Cause.** Nothing compared a host's rows with the registry's. The missing rule is that a row which a host has and the registry lacks is imported.

**Fix.** Hosts [find and report such rows](../lost-rows.md), and the registry imports them. Creations, enrolments and names wait for that.

**Tests.** `LostRowTest` and `test_recovered_registry.py`.

**Cost.** After a recovery, creations and names wait up to 2 s for a silent instance. A lost customer's bookings do not return.
