# A replaced move suspended a minimum

**Found by** an independent model tester. A far move that was corrected within its epoch cost a minimum its floor in an empty network.

**Cause.** The radio predicted the next epoch from the pending position, and the terminal released a floor on that prediction. The
missing invariant is that a prediction uses only what no command can still change.

**Fix.** The radio reveals a customer's move when it takes effect.

**Cost.** The search for new links starts up to 100 ms later, as it already did for a move at the end of an epoch.

**Test.** `CustomerRequestTest.MoveThatIsReplacedWithinItsEpochSuspendsNothing`. Its first version passed without the fix, and so showed
nothing. It now moves to a position without coverage, and sets the time of both commands within the epoch. It fails without the fix.
