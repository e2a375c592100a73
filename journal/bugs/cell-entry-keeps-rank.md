# A customer that entered a cell within its tile displaced earlier arrivals

- **Found by** an independent model tester.
- **Cause.** The host detected entries into cells only for vehicles with a speed.
- **Invariant and fix.** Every entry into a cell is a move. The host compares a customer's positions before and after each move.
- **Test.** `ArrivalRank.CustomerThatEntersACellWithinItsTileDisplacesNobody`.
