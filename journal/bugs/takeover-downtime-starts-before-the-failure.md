# The downtime before a takeover started up to 2 epochs before the failure

**Found by** the project's own search: seed 106 of `UsageOfFleetsTest` recorded `platform_down` from epoch 38 for an instance that was killed in epoch 40.

**Cause.** The successor dated the downtime from the arrival of the failed instance's last poll. The registry holds a poll for up to 150 ms, during which an instance that runs sends no other.

**Fix.** The downtime starts when the next poll was due. If the instance failed before that, the difference is unknown time, as are its last seconds of service.

**Test.** `UsageOfKilledInstanceTest`.
