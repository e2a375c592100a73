# A large minimum is suspended beside small ones

- **Status:** fixed within one region, for stationary users.
- **Found by** an independent model tester: on the default network and without a fault, protected minimums of 250 Mbit/s with one link were suspended for 13 to 28 s beside 3,000 of 1 Mbit/s.
- **Cause.** The small floors filled a part of every beam, and nothing moved them before the large floor had to change its beam. The forecast also counted beams that cannot carry the whole floor, but that was not the cause here:
  with it corrected, the same three minimums were admitted and suspended.
- **Fix.** The planner [reserves room](../room-for-large-floors.md) for the next handover and for a failure.
- **Test.** `test_small_floors_make_room_for_large_ones` in `test_large_minimums.py`.
- **Results.** In 20 simulated full areas with minimums of 30 to 700 Mbit/s, half of them with nine satellite failures, 7 had suspensions of 6.7 to 27.9 s before. None had any afterwards, and the longest outage was 0.4 s.
- **Cost.** A search of all beams for each large minimum every 0.5 s, a scan of the region's users while a reservation lacks units, and the link changes of the moved floors.
