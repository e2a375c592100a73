# Minimums that cannot use all links

## Problem

The forecast treats the load of a tile as a fluid with one efficiency per SNR bin. That is sound while every minimum can use every link. Three kinds cannot:

- a weak terminal has no signal, or no uplink, on low satellites;
- a minimum with one link can exceed a whole beam at a low CQI;
- a minimum that is large beside a feeder link leaves a remainder that others of its size cannot use.

All three were [oversold](bugs/unusable-links-are-sold.md).

## Options

The first three were rejected on paper, and not built.

| Option | Result |
|---|---|
| An efficiency of 0 in each bin that any minimum of the tile cannot use | Sound, but one weak terminal takes the low satellites from all others |
| Scale a bin's efficiency by the share of the load that can use it | Oversells where low satellites outnumber high ones. The first small minimum beside large ones would reserve whole beams |
| Reserve each class on its own links in the one ledger | Earlier small minimums hold parts of the best beams, although the planner can move them, so large ones are refused |
| Charge the feeder's remainder in the one ledger | Built first. In full areas with a few large minimums it admitted up to 19% fewer minimums than before (363 instead of 446), and 8 instead of 97 where large ones filled the feeders |
| A second ledger with only the restricted minimums (kept) | The first ledger is unchanged, so tiles without such minimums admit what they did |

## Design

The tests are Hall's conditions for nested sets of links. `UnitCosts` gives each minimum a `PlacementLimit`: its lowest usable bin, and whether it leaves a remainder of a feeder link.
A minimum is *restricted* if it leaves one, or if its tile has a weaker link at a regular sample.

- For each limit, the tile's restricted minimums from that limit on must fit the usable links after one failure, at every sample and tight instant.
- All restricted minimums of a tile together have a reservation in each sample's second ledger, which makes neighbouring tiles share the usable links.
- These tests apply only to restricted requests. An arrival that nothing can carry therefore blocks no other request, and shows as a shortfall.
- The scan ranks instants separately for the restricted minimums, because their tightest instants are those with the fewest high satellites. It also runs once 4 or fewer links are usable at a sample.

Minimums that fill a beam or feeder link are charged 99.4% of it, so that the sampling margin does not cost the last whole floor.

## Cost

`skylease capacity --horizon-h 0` for one population at 41 degrees north, under 1,200 satellites, before and after:

| Contract | Within 1 km | Within 100 km |
|---|---|---|
| 55, 100 and 170 Mbit/s, one link | 58, 26 and 14: unchanged | 75, 37 and 20: unchanged |
| 250 Mbit/s, one link | 14: unchanged | 17 to 14 |
| 400 Mbit/s, two links | 9: unchanged | 12: unchanged |
| 1 Mbit/s, receive gains of -9 and -12 dB | 963 and 483: unchanged | 1,324: unchanged; 677 to 678 |
| 1 Mbit/s, -15 dB | 316 to 229 | 439 to 343 |

Ordinary contracts are unaffected. `capacity` gave the same figure before and after for the `towns` of `zanthe` (760,942) and for 15 smaller scenarios, and three simulations with rain admitted the same numbers.
For `zanthe` it took 43 instead of 41 core-seconds, and 341 instead of 300 MB.

In the first run on 150 fresh seeds each of the search classes `contracts` and `contracts-single`, only seed 20052 failed, in both: a minimum of 204 Mbit/s was suspended for one epoch, 1.2 s into the run. That was not traced.

## Limits

- Bookings are tested against the restrictions of open-ended minimums, but enter no second ledger. Several bookings of weak terminals can therefore still share satellites that they cannot receive.
- Neighbouring tiles share only the widest of each tile's restrictions. Narrower ones are tested for each tile alone.
- A feeder's remainder is the worst of all declared payloads.
- Only minimums have restrictions. The best-effort floor still counts a link without a signal at CQI 1.
