# Customers that left a cell within their tile displaced stationary minimums

- **Found by** an independent model tester. 150 customers of five small cells moved 13 km into full satellite beams, and all 14 residents were suspended.
- **Cause.** Only entering a tile or a cell counted as a move. Satellites keep room for the users of one cell only.
- **Invariant and fix.** Every move that adds load to beams without a reservation counts for the rank, so a customer's exit from a cell does too. Vehicles are charged to satellites in full from their admission, and keep their rank. `check` accepts a lower rank at such an exit.
- **Test.** `ArrivalRank.CustomersThatLeaveCellsWithinTheirTileDisplaceNobody`.
- **Regression.** The first version also counted the edge of a retired cell, and an independent model tester saw 10 of 10 early customers suspended. Only cells in service count now, in `check` too (`ArrivalRank.LeavingARetiredCellKeepsTheRank`).
