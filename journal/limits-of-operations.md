# Open bugs of operations, and what a fix would need

These were analysed, and no fix was built. The tests are in `tests/end_to_end/known_issues/test_operator_limits.py` unless named.

## No fix exists within the promises

| Bug | Why |
|---|---|
| A restored cluster and its original grant the same units | The copy must serve if the original is destroyed, and gets the same files and datagrams if the original is only unreachable. The original gets nothing from the restore. Only an arbiter outside both can decide. [Details](bugs/old-disk-after-recovery.md#a-restored-cluster-and-its-original) |
| A released user's token authorizes a floor (`ClaimTest.KnownIssueTokenOutlastsItsUsersRemoval`) | An access node must grant an admitted minimum for 15 minutes without a controller. If the controllers fail just after a release, the node's inputs equal those without the release. So the token must last at least that long. While a leader runs, revocations to every access node could shorten it; they need state per released user in each node |
| `C,1.3,100` below `name,lat,lon,min_rate_kbps` is read as a position (`test_planning_omissions.py`) | The author of `C,1,104` below that header left out the rate, and the row must be read. No property of the row separates the two, and [comparing it with other rows](row-readings.md) misread rates |
| No takeover without the registry's quorum | A standby cannot tell a dead instance from one that is cut off together with the registry's majority, which can have reassigned the host |

## A fix needs a new design

| Bug | Options |
|---|---|
| After a restart of all replicas, one hung disk prevents an election | A replica cannot tell that its disk is not an older copy. Two replicas with older disks would elect a leader that lacks confirmed admissions, so all logs are compared. A record of a clean stop would be copied with the disk |
| A higher `--customer-hosts` shifts the ports of standbys (`test_added_customer_hosts.py`) | Ordering ports by host and then instance needs no state, but changes the ports of existing clusters in the middle of a rolling upgrade. A stored count from which that order applies differs on a machine that is replaced from the scenario file. The count must move into the specification |
| Joined machines add no standbys (the same file) | Instances are placed modulo the number of machines, and their number is one value for all hosts. Both must be recorded per host in the specification |
| An upgrade's import waits for a lost machine (`test_unfinished_procedures.py`) | Importing from the regions alone would discard that host's terminals if it returned. `retire-host` moves only controllers, so no command declares that disk lost |
| `drain` times out in a full area | Completing it would suspend minimums. The forecast of `apply` could refuse it at once, but covers 24 hours, and would refuse drains that fit for their minutes |
