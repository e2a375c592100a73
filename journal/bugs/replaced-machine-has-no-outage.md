# The outage of a replaced machine was unknown

**Found by** an independent model tester. Without a standby, availability was 0.96 instead of 0.21.

**Cause.** Only the lost directory had the time at which the host last ran.

**Fix.** A host with open accounts reports its uptime, which spreads like any record. A launcher with a new or older directory reports a downtime without a usable start, and the reader starts it 3 s after the last uptime or admission. After `restore` or `recover` it starts no earlier than that command, because the later uptimes can be lost.
A launcher also counts a host as stopped from its first unanswered query, if another process follows it.

**Test.** `test_downtime_of_a_replaced_machine_is_an_outage`, `UsageTest.ReplacedMachineWasDownSinceItsLastUptimeUnlessABackupWasRestored`.

**Cost.** One more updated row per host and second. If a machine serves while it is cut off and is then lost, that time counts as an outage, as it does before a takeover.
