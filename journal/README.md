# Journal

Each file records one design decision: the problem, the options with their numbers, what failed, and the choice. Entries describe the code of their time.
Where one has a section "The resulting design", that section states today's rules in full; [docs/design.md](../docs/design.md) is the overview.
[bugs/](bugs) has one note per bug, named after its symptom.

## Links and shares

- [association](association.md): Prices per beam choose links, and a pass plans only the users that changed.
- [joint-planning](joint-planning.md): A user's links are planned together where beams are full.
- [planner-speed](planner-speed.md): What one planning step costs.
- [placement](placement.md): Access nodes place shares on units with few changed rows.
- [dense-sky](dense-sky.md): Tile views are computed ahead, and only in part under many satellites.
- [bounds](bounds.md): Upper bounds for traffic, rates and admissions, and etcd as the failover peer.

## Minimums and restores

- [floor-table](floor-table.md): One floor table per access node, which terminals change.
- [floor-model](floor-model.md): The Spin model of that table.
- [floor-tests](floor-tests.md): Which tests replaced those of the earlier design.
- [floor-races](floor-races.md): The races of floors, by kind.
- [retention](retention.md): Terminals retain any units that carry a minimum; arrivals rank last.
- [entry-ranks](entry-ranks.md): Rank and protection are derived, not stored twice.
- [admission-tokens](admission-tokens.md): Tokens and advance fences let access nodes grant without a leader.
- [restores-and-protection](restores-and-protection.md): Restores without the leader, and protection copies.
- [restore-mechanisms](restore-mechanisms.md): The gain and cost of each restore mechanism and lease length.
- [restore-races](restore-races.md): The causes of the slowest restores.
- [shared-copies](shared-copies.md): Which minimums a failure hits, and which get a copy.
- [five-nines](five-nines.md): Copies get a share of full beams.
- [beacons](beacons.md): Busy nodes reveal their failure between two maps.
- [group-grants](group-grants.md): Idle users recover in groups after many nodes fail.
- [shortages](shortages.md): Minimums that waited beside unused units.
- [spare-units](spare-units.md): Why some still do.
- [timeout-chains](timeout-chains.md): Timeouts are added up against each deadline.
- [probation](probation.md): An earlier way to protect minimums from newcomers.
- [mirroring](mirroring.md): An earlier way around a cut leader in a shortage.

## Admission

- [admission-control](admission-control.md): The forecast of capacity.
- [forecast-horizon](forecast-horizon.md): It looks 24 hours ahead.
- [contended-areas](contended-areas.md): Its accuracy in full areas.
- [restricted-minimums](restricted-minimums.md): Weak terminals and single links can use only some of the capacity.
- [room-for-large-floors](room-for-large-floors.md): The planner reserves room on beams for large floors.
- [lowered-minimums](lowered-minimums.md): A minimum is charged the largest floor of any lower one.
- [admission-in-rain](admission-in-rain.md): It charges reported rain.
- [forecast-backhaul](forecast-backhaul.md): It counts feeders and gateways.
- [one-forecast](one-forecast.md): One forecast covers all minimums.
- [holds](holds.md): The registry is the only authority for minimums.
- [holds-at-scale](holds-at-scale.md): Holds at 20 million users.
- [ledger](ledger.md): A region replicates only its answers.
- [overdue-requests](overdue-requests.md): Any replica answers an overdue request.
- [stalled-commits](stalled-commits.md): Answers while commits stall.
- [admission-throughput](admission-throughput.md): Admissions per second in one region.
- [service-classes](service-classes.md): Priorities, weights and changes of a contract.
- [bookings](bookings.md): Quotes and bookings along an itinerary.
- [quote-slices](quote-slices.md): Quotes and bookings run in slices behind admissions.
- [capacity-command](capacity-command.md): `capacity` runs the cluster's own admission control.

## Replication, fencing and clocks

- [consensus](consensus.md): Raft whose restarted members do not vote until they have caught up.
- [leases-and-fencing](leases-and-fencing.md): Fencing at access nodes that keep nothing on disk.
- [clock-start-up](clock-start-up.md): Cluster time, and how a clock is confirmed.
- [power-loss](power-loss.md): Tests of durability on real machines.
- [growth](growth.md): Moving replicas and splitting regions.
- [hot-regions](hot-regions.md): Very large regions, and the placement of leaders.

## Registry and customers

- [registry-customers](registry-customers.md): One Raft group owns all customers.
- [registry-operations](registry-operations.md): Running, moving and creating the registry.
- [registry-latency](registry-latency.md): The latency of its writes and reads.
- [registry-deadlines](registry-deadlines.md): Deadlines of changes, and the clock that expires keys and bookings.
- [host-feed](host-feed.md): The feed of rows is bounded in lag and bytes.
- [lost-rows](lost-rows.md): A recovered registry imports the rows that hosts still have.
- [registry-models](registry-models.md): Its Spin models.
- [specification](specification.md): It also owns the network, the layout and the key phase.
- [takeover](takeover.md): Standbys take over customer hosts.
- [customers-without-a-pool](customers-without-a-pool.md): Customers are allocated on demand.
- [terminal-durability](terminal-durability.md): What a terminal host stores.
- [backpressure-on-terminal-changes](backpressure-on-terminal-changes.md): Mass moves are throttled.
- [service-records](service-records.md): Hosts meter each customer's service.
- [owed-service](owed-service.md): What was owed comes from the registry's committed changes.
- [outside-hosts](outside-hosts.md): A relay filters programs outside the cluster.

## API and operations

- [http-api](http-api.md): The HTTP API and live measures.
- [http-server](http-server.md): An asynchronous server.
- [fleet-tokens](fleet-tokens.md): Signed tokens for one fleet.
- [protection-forecasts-stall-reads](protection-forecasts-stall-reads.md): Reads no longer wait for forecasts.
- [truthful-answers](truthful-answers.md): Wrong answers of the commands, the API and the dashboard.
- [missing-evidence](missing-evidence.md): Unknown is neither served time nor zero.
- [operations](operations.md): A cluster that keeps running.
- [network-changes](network-changes.md): Adding and retiring access nodes.
- [cluster-wide-commands](cluster-wide-commands.md): Faults and backups cover all machines.
- [backup-and-key-rotation](backup-and-key-rotation.md): Consistent backups, and rotation without a restart.
- [encryption](encryption.md): AES-GCM on every hop.

## Network model and inputs

- [resource-model](resource-model.md): Beams, the link budget and exact coverage.
- [interference](interference.md): A planned SINR that needs no coordination.
- [payloads](payloads.md): Payloads and terminal types.
- [uplink](uplink.md): The uplink as paired rates.
- [backhaul](backhaul.md): Bent pipes, feeder links and gateway leases.
- [gateway-priorities](gateway-priorities.md): Priorities at a full gateway.
- [floor-leases](floor-leases.md): Floors keep their gateway leases when gateways fail or fill up.
- [users-without-a-table](users-without-a-table.md): Users are a function of the seed.
- [input-files](input-files.md): Reading element and site files.
- [unusable-records](unusable-records.md): An unusable record is skipped, not fatal.
- [row-readings](row-readings.md): A row is read only if it has one reading.
- [storm-scenario](storm-scenario.md): Making the storms large enough.

## CPU time and scale

- [process-runtime](process-runtime.md): About 1,500 processes with a deadline every 100 ms.
- [terminal-host](terminal-host.md): 50,000 terminals in one process.
- [edge-cpu](edge-cpu.md): The CPU time of access nodes, gateways and hosts.
- [node-cost](node-cost.md): The CPU time and memory of all nodes.
- [host-cost](host-cost.md): The CPU time of terminal hosts.
- [host-peaks](host-peaks.md): Long calls in terminal hosts.
- [history-writes](history-writes.md): History is written off the event loop.
- [lateness](lateness.md): A late host must not cause more work.
- [correlated-lateness](correlated-lateness.md): The same for access nodes.
- [cpu-shortage](cpu-shortage.md): Recovery from a CPU shortage.
- [overload](overload.md): Admitted users come first in one.
- [newcomer-throttle](newcomer-throttle.md): Terminal hosts refuse newcomers by measured delays.
- [throttle-limits](throttle-limits.md): Which delays close that throttle, and why it refused what fits.
- [control-overload](control-overload.md): Overload causes no elections or handovers.
- [mass-recovery](mass-recovery.md): Late access nodes keep their users, and recoveries need no reviews.
- [map-spread](map-spread.md): Access nodes that wait for a CPU spread their maps.
- [load-limits](load-limits.md): All queue bounds and quotas in one structure.
- [scaling](scaling.md): Ten times the size.
- [locality](locality.md): No node's work grows with the whole network.
- [hundred-million-users](hundred-million-users.md): One region of a network of 100 million users.
- [tools-at-scale](tools-at-scale.md): The commands at 20 million users.
- [long-runs](long-runs.md): Memory and link changes over long runs.

## Checking and testing

- [checker](checker.md): The history format and the checker.
- [stricter-checker](stricter-checker.md): Short gaps and displacements count too.
- [checker-exemptions](checker-exemptions.md): Which exemptions the promises allow.
- [checker-memory](checker-memory.md): Its memory does not grow with the run.
- [independent-check](independent-check.md): A second checker reads only exported tables.
- [simulator](simulator.md): One fault model for processes and virtual time.
- [cost-model](cost-model.md): Virtual time for computation.
- [shared-cpus](shared-cpus.md): Roles share CPUs in the simulator.
- [fault-search](fault-search.md): What the fault search found.
- [realistic-search](realistic-search.md): The search on full beams.
- [fault-search-speed](fault-search-speed.md): The cost of a seed.
- [full-area-test](full-area-test.md): A seeded test of customers in full areas.
- [combined-features-audit](combined-features-audit.md): Operator features used together.
- [registry-outside-test](registry-outside-test.md): The registry, tested through the API alone.
- [outside-check](outside-check.md): The promises, compared with what clients send and get during faults and operations.
- [promise-checks](promise-checks.md): Checks of the promises from outside.
- [release-checks](release-checks.md): Stored data, upgrades, old bugs and the package.
- [limits-of-operations](limits-of-operations.md): Open bugs of operations, and what a fix would need.
- [reviews](reviews.md): Model reviews of changed tests and protocol.
- [reviews-registry-and-wrong-answers](reviews-registry-and-wrong-answers.md): The same for the registry.
- [reviews-one-cluster-and-backhaul](reviews-one-cluster-and-backhaul.md): The same for takeover and backhaul.
- [reviews-scale-uplink-and-bookings](reviews-scale-uplink-and-bookings.md): The same for scale, uplink and bookings.
- [reviews-final-changes](reviews-final-changes.md): The same for unity builds, gateway leases, the antenna model and the constellation scenarios.
- [reviews-admission-and-durability](reviews-admission-and-durability.md): The same for admission, backups and deadlines.
- [reviews-overload-and-records](reviews-overload-and-records.md): The same for overload, streams and service records.

## Measurements

- [baseline](baseline.md): The first version that ran at full size.
- [roofline](roofline.md): The hardware limit of each stage.
- [where-the-time-goes](where-the-time-goes.md): Profiles of full-size runs.
- [final-measurements](final-measurements.md): Full-size runs by commit.
- [cost-of-the-correctness-fixes](cost-of-the-correctness-fixes.md): What the fixes cost at full size.
- [large-runs](large-runs.md): Runs on many machines.
- [mechanism-counts](mechanism-counts.md): Counts of mechanisms and time constants.
- [build-time](build-time.md): Unity builds, and a preset for editing.
- [documentation-size](documentation-size.md): The structure and size of the manual.
