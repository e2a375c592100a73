# An admitted ship with a later booking counts twice

An independent model tester admitted 15 ferries in a port for 17. Only 7 could book the next day there, with the same terms.

A booking was tested without its own terminal's charge, but afterwards both counted. Now a booking that stays in the tile of its terminal's charge is in the forecast only with its excess, and in full again
when that charge ends or moves. A request is tested in the same way beside its terminal's bookings. `HoldAuthorityTest.TerminalIsChargedTheLargerOfItsAdmissionAndItsStayInOneTile` shows it.

A voyage from the port still counts beside the admission: a ship that does not sail keeps its rank there. So does a stay with a radius above 26 km, or one that exceeds the admission and has an uplink minimum or one link.
