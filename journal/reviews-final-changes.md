# Review of the changes after c8d99eb3

A model that wrote none of these changes read their diffs, the checker's antenna model and the scenarios added after 701d347. It ran only the tests and scenarios named here.

## Defects

| Finding | Result |
|---|---|
| A copy of the state directory lost the downtime before the copy | [Fixed](bugs/copy-hides-downtime.md) |
| A quote's `max_count` was documented as at most 10% too high. Beside a full neighbour, 108 were quoted and 87 admitted | The README is corrected, and the case is an expected failure |

## Changes to checks

| Change | Judgement |
|---|---|
| A `commit_timeout` is excused only while no registry replica connects the leaders | Stricter |
| A lower rank is not judged in an epoch whose host instance has no history | Weaker, but only in a window that lists that host as unrecorded |
| Restated positions apply from the start of a window | Removes false violations, and excuses nothing |
| A refusal is no `lost_admission` if it is the first answer after a takeover and a sequence number is missing | Weaker. A registry that forgets an admission during such a gap passes `check`, and `excused` does not count it. The Python checker has no such excuse |
| A rank in the future is not judged if the customer is released before that epoch | Weaker, only for a customer that leaves within a review's time |
| The crash of an unrecorded access node can be dated earlier, by the extended map timeout | Weaker: the withdrawal of all its grants in that interval looks like the crash |
| The backoff test expects a factor of 6 instead of 8 | Follows the shorter retry delay, and a new test bounds that |
| The mutations of gateway leases were rewritten | They plant the same bugs |
| Known failures that pass are replayed with three more seeds | Stricter |
| GCC's warnings no longer fail the presets `release`, `asan` and `tsan` | They fail `develop`, which CI builds. `make test` alone does not notice them |

No scenario or generator of the fault search changed, except in comments.

**Unity builds.** Two sources share a unit only if neither names a file-local symbol of the other, and clang-tidy gets a group as one main file. The grouping reads tokens, and not the bodies of headers.
A `static` function that a header's template finds by argument-dependent lookup could therefore still be selected silently. Only the mutation check runs tests on the per-file build.

**Maintenance across machines.** Each machine's procedure still tests the quorum of the whole group. A `restart` or `replace` that meets a locked machine fails without listing the nodes that it has finished.

## Antenna model

`received_power.cpp` agrees with docs/network-model.md in spreading, atmosphere, roll-off, the 30 dB limit, colours and polarisation. Its pattern agrees with ITU-R S.1428-1 as recalled; the recommendation was not opened.
The gain never rises with the angle up to 80 degrees, so the smallest angle of an interval bounds it. What can still pass:

- It takes the beam grid, the satellite's frame and the covering beams from `topology`, so an error there affects planning and checking alike.
- It extends the pattern for 25 to 100 wavelengths down to 10, and treats flat antennas as dishes without a scan loss.
- All users of a tile receive the powers of its centre, and point exactly at their satellite.
- The Python checker is not a second opinion on this file's formulas.

## Scenarios

| Scenario | Observed | What it does not test |
|---|---|---|
| `zanthe-backhaul` | The faults of `zanthe-faults`, unchanged, and a zone's loss. At a tenth of the users and capacity, all 40 gateways fill, and the three that fail are full 95 to 97% of the time | No user has uplink demand. An uplink minimum of a quarter needs half the units of its downlink, so it binds only in rain. Both directions therefore have the same availability |
| `oneweb` | 58% of the offered traffic is delivered; no gateway fills | Feeder limits, refusals and the uplink |
| `starlink` | 96% is delivered; 17 gateways fill for at least 1 s | Refusals and the uplink |
| `iridium` | 83% is delivered; 300 of 400 minimums are unprotected | Refusals, gateway limits and the uplink |
| `zanthe-25x` | `validate` counts 50 million users, 20,000 satellites and 3.2 million minimums | It has never run. Its hottest area stays at 2 million users, which is 4% instead of a tenth, and its ocean fleets do not grow |

The three constellations were simulated once each, without a violation. They show that the payloads work under three faults, with 3,500 to 30,000 users and no rain. They are not stress tests.

## Known issues without an expected failure

| Kind | Issues |
|---|---|
| Asserted as intended by an ordinary test | A full gateway serves by arrival; a fade excuses a displacement of up to 2 s |
| Needs full size or real time | Best-effort waits after a pause of all satellites; the size limits, except the hot region; the latencies of lookups and first reads |
| Needs several machines or a frozen disk | A hanging disk; `apply` beside a silent machine or after a loss of the quorum; a backup's original; an enrolment that `recover` lost; false violations after lost logs or a freeze |
| Not written | Long waits in an overfull port on short CPUs; slow first responses under few satellites; the memory of deleted customers; a second crossing of a tile's edge after a restart; bits that gateways drop; records of `run --host`; an outside host's stated demand; overadmission in rain; unchecked segments after a crash; a replaced machine without terminals; the checkers' disagreement |

## A test that timed a loss too late

`test_outage_of_a_lost_machine_is_reported` failed once under load. The standby had taken over at 5.5 s, and the reported outage ended at 5.6 s. The test read the time of the loss from `status` afterwards, as 7.4 s,
and allowed 1 s for that command's wait for dead nodes. A first replacement only required an end after a reading before the kill, which a review found weaker. The end must now match the takeover in the standby's log.

`test_example_follows_a_takeover_and_loses_a_replaced_key` had the same flaw: it looked for the outage only in the newest epoch, after a takeover had ended it. It now looks in all epochs since the last served one.
