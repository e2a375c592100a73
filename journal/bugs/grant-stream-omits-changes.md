# `/grants` omitted changes of concurrent writers and during takeovers

**Found by** an independent model tester: four writers of one terminal's demand, or one writer while its host's machine crashed.

**Cause.** A host's feed has only the last version of each row, and the stream had only the host's samples. The host also dropped samples silently, beyond 128 or after 5 s without a reader.

| Option | Result |
|---|---|
| End the stream at each merged version | Not built: two writers, or a fast decision, would end it |
| Send every version in the feed | Not built: it costs all writers, and a standby would have to keep them for all users |
| **Read the missing versions from the registry** | Chosen. Only streamed terminals cost a call |

**Fix.** Each replica keeps the replaced versions of rows, up to 16 MiB and outside its snapshot, each linked to its predecessor. When a stream sees a new revision, it reads the versions in between. If a link of that chain or one of the host's samples is gone, or the registry is silent for 5 s, the stream ends with an error.

**Tests.** `RowHistoryTest`, `test_grants_have_each_concurrent_change`, `test_streams_have_the_changes_and_deletions_during_a_takeover`.

**Cost.** About 16 MiB per replica. An event with a new revision takes one more round trip to the leader, unless the revision is the very next one.

**What remains.** A successor's links are sampled from the stream's first query on, so their changes before that are merged. A leader of an earlier release has no versions, and the stream then omits them as before.
