# `check` took a requested reduction for a lost admission

**Found by** the registry's search, in seed 81000063 of `BookedRanks`.

**Cause.** A customer without a signal gave up its minimum, and then asked for a new one, which was refused. The registry sends a reduction without the terminal, and the host recorded a request only at its transmission or decision. So the history lacked it.

**Fix.** A host also records an untransmitted change when the next one replaces it.

**Test.** The seed is in `test_registry_seeds.py`.
