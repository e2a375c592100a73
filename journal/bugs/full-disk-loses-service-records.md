# A full disk lost its machine's service records

**Found by** an independent model tester. One of three disks was full for 60 s. After an orderly restart, that time was unknown for the machine's customers, although the other disks had room.

**Cause.** Records reached other machines only through the local store. Until then they were in the hosts' memory.

**Missing rule.** A record is kept until some machine has stored it, and any machine will do.

**Fix.** If the local store fails, the launcher sends the records to a peer, as the changes of a new origin. The message is that of the usual exchange, so an earlier release accepts it. The launcher numbers all records itself,
so the later version of a record wins whichever way it took. A single machine with a full disk reports the loss at `down`.

**What remains.** A disk that hangs blocks the collecting thread, so its records stay in the hosts, and `down` reports them as lost.

**Test.** `test_records_of_a_machine_with_a_full_disk_reach_the_others`.
