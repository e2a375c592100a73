# Service records stayed stale after the only other machine was retired

**Found by** an independent model tester. A machine joined a cluster of one, was retired and stopped. From then on, every usage answer had `is_stale`, and CSV got status 503.

**Cause.** The launcher exchanged records with every machine that had ever joined, and takes itself for cut off if none of them answers.

**Fix.** A retired machine without nodes is no peer. While it runs, it still calls the others, so records pass in both directions. It no longer stores records for a machine with a full disk.

**Test.** `test_records_are_current_without_a_retired_machine`.
