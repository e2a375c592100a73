# An isolated instance serves beside its successor (open)

**Found by** an independent model tester. A partition isolated one of three machines. Its instance of a customer host kept its links on that machine's satellites while a standby took over on the others, and got grants over 5 s after a confirmed release.

**Cause.** Only an access node that hears the successor fences the old instance. No unit is granted twice, because each access node still serves one instance.

**Why it is not fixed.** No message crosses the partition, so the old instance or its access nodes would have to stop after a timeout. They receive exactly the same messages in two cases:

| Case | Required |
|---|---|
| The machine is isolated | Stop |
| The other machines have failed | Continue: service does not need the registry, and no successor exists |

Any timeout that fences the first case therefore ends all service in the second. With two machines, the second case is a single failure.

| Option | Why not |
|---|---|
| Serve only under a lease from the registry | Every outage of the registry ends all customers' service |
| Stop only if the standbys, or most machines' agents, are silent too | Tells a failed registry from a partition, but not from failed machines |
| Stop only if all of them fell silent at once | So do two machines that share a power supply |

None was built. Each also harms the first case: a minimum that sees only the isolated machine's cell or satellites can be served by no other instance, and would be dropped while a visible link has spare capacity.

Every case in which the old instance reaches the registry's leader, or an access node that has heard its successor, is already fenced. That includes the end of the partition.

**Tests.** `IsolatedInstanceTest` has the expected failure, and the service that a timeout would end.
