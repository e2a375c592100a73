# Long itineraries stall their host

An independent model tester let 10,000 terminals per host follow itineraries of 64 waypoints at 800 km/h. Each host took a whole core, and its 10 stationary minimums lost over 20% of their time.

Every step of 3 s subdivided the whole itinerary into about 1,300 legs, several times, and all due steps ran before the terminals' timers.

A position, and the test of being within a booking, now decode only the legs of their epoch. A call takes at most 32 steps. `ItineraryParts` shows that the results are those of the whole itinerary.
No test shows the speed. A step still converts all 64 waypoints to find its length.
