# A single link's higher minimum had to fit beside the old one

- **Found by** two independent model testers. The only user of a cell that admits 600 Mbit/s got `no_capacity` for a change from 400 to 410.
- **Cause.** With `max_links = 1` the whole new rate was reserved, also on the beam of the old floor.
- **Fix.** If the whole rate finds no room, the added rate is reserved. That counts only on the beam of the floor.
- **Rejected.** Reserving the added rate on any beam, as for several links: the new minimum could then be acknowledged although no single beam holds it.
- **Second fix.** The planner chose the two beams of the second reservation by their room, and under more than two access nodes it could miss the floor's beam. One of the two is now that beam.
  Of 10 simulated increases by 1 Mbit/s in a nearly full area, 7 were refused before and none afterwards.
- **Test.** `AdmissionAnswer.SingleLinkCanRaiseAMinimumThatFillsMostOfItsCell`, and `test_single_link_increase.py`.
