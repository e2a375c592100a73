# An upgrade from 040e38b saved no backup

**Found by** an independent model tester. The manual promises `before-upgrade/`, and the changelog says that the older program refuses the directory afterwards. Neither held.

**Cause.** Registry entries, service records and histories had changed, but the state's version was still 6.

**Fix.** It is 7. A machine that replaces another during a rolling upgrade therefore needs the new program if its peer has it.

**Tests.** `test_upgrade.py` and `test_durability.py` assert the version.
