# Four ways to miss the unit after a drop

| Found by | Cause | Fix | Test |
|---|---|---|---|
| `several` 9400153 | A link was evicted 100 ms after its node failed. Hosts recover such removals when the node times out, but a congested host keeps links for 1.2 s and forgets removals after 0.8 s | The start of a kept silence recovers them too | `full_beams/link_evicted_before_all_satellites_fail` |
| `several` 9400443 | A first unit on a contended beam lasts one epoch, because the node reports short cuts. A node that has just restarted does not measure them yet, and a hold of 96 ms voided the unit | The terminal confirms a unit from a node that returned in the last 300 ms | That seed. With seed 1, a waiting minimum still misses its unit: `known_failures/hold_just_after_a_restart` |
| `single` 9400258 | A relay held all datagrams for 335 ms. Late replies to an earlier round had reset the silence, and every probe was answered in the end | A round of redundant probes without any reply for two epochs and the shortest round trip is a cut. Single probes do not count, so one loss starts no recovery | `full_beams/hold_on_a_reordering_relay` |
| `timeout_from_before_a_host_restart`, as `displaced_minimum` | A restarted host recorded the acknowledgement of its earlier request, but took no token from it. It could not confirm the floor for up to 0.9 s | That acknowledgement admits the terminal, and the new request continues as a change | `Restart.AcknowledgementOfTheUndecidedRequestGivesItsToken` |

Failed attempts: recovering idle users on `was_interrupted` did not fix the second, because the node sent none. Recording a suspension for the requesting terminal fixed only part of the fourth.

**Not fixed.** In `several` 9400835 and 9400264, a cut of 131 or 59 ms starts the 2 s of an idle user, and nobody can detect it. The user then gets demand, so the exemption
for idle users ends, and a second failure or a full beam delays its first grant. Both pass with other timings.
