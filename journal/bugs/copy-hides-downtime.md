# A copied state directory lost its downtime

**Found by** a model's review, before a release had it. After `down`, a pause of 5 s and a copy with new modification times, as by `cp -r`, service records showed 1.4 s of `platform_down`.

**Cause.** On a full disk, the launcher keeps its last running time in the modification time of `launcher.lock`. That was Unix time, so the time of a copy looked like it, and the downtime before the copy counted as unknown.

**Fix.** The launcher stores cluster time there, and ignores a value above the current cluster time, which every Unix time of a copy is.

A copy of a directory that crashed on a full disk still lost that time, so the service since the disk filled counted as downtime. The launcher now also keeps the time in the name of an empty file, `ran-at-SECONDS`, which needs no free block.

**Test.** `test_downtime_before_a_copy_with_new_modification_times_is_an_outage`, `test_service_on_a_full_disk_is_no_downtime_in_a_copy`.
