# A response showed `requesting` after a read had shown `admitted`

**Seen** once, without a kept history. The mechanism below was found by reading and reproduces the symptom; that it caused that occurrence is an inference.

**Cause.** If a request is overdue and its terminal has the region's acknowledgement, the host shows it as admitted before the registry has the decision. That state was in no row, so two paths lost it:

- A change's response is the registry's row, and took the host's state only at the same revision. Any change, even of the name, raises the revision.
- A repeat of the request restarted its timeout, so it was no longer overdue.

The missing invariant is that a current answer shows only what every later current answer can know.

**Fix.** Such a snapshot is marked as stale, and names its generation. A response or a read from the registry with the same generation in flight takes the admission from it. A repeat keeps the timeout of an acknowledged request.

The registry's search (seeds 62000052 and 81000130) then showed that the registry can start the next generation between the host's answer and its own. A response now takes the admission from any generation since the row's last release.

**What remains.** After that stale answer, one without the host, or from a successor, can still show `requesting`, and a response can show a change of terms as pending. No answer that is not stale shows an admission that the registry lacks.

A restarted host shows a stored acknowledgement at once, and a host keeps showing it when the registry starts the next generation without the decision.

**Tests.** `RestartedHostStillShows*`, `AcknowledgementStaysShown*`, `AcknowledgementThatTheRegistryLacksStaysShownAndIsMarkedAsStale`.

**Why the rest stays.** While the region is unreachable, only the previous instance has the acknowledgement. Never showing it would leave a served customer as `requesting` for as long as the registry is down.
`KnownIssueSilentHostShowsRequestingAfterAdmitted` shows it.
