# `/v1/events` omitted the moves along an itinerary

**Found by** an independent model tester.

**Cause.** Only a row from the registry or a review marked a terminal as changed, and a step along an itinerary is neither. While a host was silent, the stream compared only revisions.

**Fix.** A step marks the terminal in the epoch in which it takes effect. Marking it when it is applied, one epoch earlier, could report a position just before the end. Scans of the registry also compare the position.

**Test.** `test_events_have_the_last_position_of_an_itinerary`.

**Cost.** One event per step, and one more after each change of a row with an itinerary.
