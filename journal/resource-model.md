# Beams, radio and coverage

Timings are single runs of `build/release/benchmarks/geometry_benchmark` on one core of a shared 32-core VM.

## Problem

Controllers and terminal hosts need the beams over up to 15,000 tiles each, seconds ahead. The checker evaluates the
same geometry by brute force. If they disagree by one epoch, a planned handover becomes an outage.

## Beam layout

Chosen: a 4 x 4 grid of equal areas. Membership is a comparison of two dot products with fixed edges, there are no
holes by construction, and the 3 s overlap is one additive margin. Circular spots were considered and not built: circles
that cover a disc overlap heavily and unevenly, which lengthens every candidate list and makes a city's capacity jump.

The grid is aligned with the inertial velocity. The ground velocity would give fewer column changes, but it vanishes
for a synchronous orbit. The margin includes the Earth's rotation instead, and the test uses a retrograde orbit.

## Link budget

With fixed transmit power, a shell at 550 km would be 5 dB stronger than one at 1,000 km, and "450 Mbit/s at 45 degrees"
would hold at one altitude only. Power is therefore sized for the altitude. At 500, 1,000 and 1,300 km the mean beam rate
at 45 degrees is within 30 Mbit/s of 450. CQI thresholds are a uniform 2 dB apart, so `get_cqi` needs no search.

## Exact coverage without evaluating every epoch

| Option | Verdict |
|---|---|
| Cache every satellite's frame for every epoch | Not built: about 12 MB in each of 90 processes |
| Define coverage on linearly interpolated orbits | Not built: edges move by tens of metres, so an outside check would disagree |
| Parabolas through keyframes 6.4 s apart, with exact propagation within 5 m of an edge | Chosen |

The search also skips the epochs in which no coordinate can reach an edge. Tests find no difference from brute force
for Walker shells, eccentric element sets, masks from 0 to 70 degrees and a satellite whose propagation fails mid-view.

| Satellites | Refresh a view | Load the network | Relay path search |
|---|---|---|---|
| 1,200 | 4.1 us (12 ns when cached) | 0.4 ms, 93 KB | 2.0 ms |
| 12,000 | 42 us | 3.6 ms, 654 KB | 36 ms |

Every satellite process runs its own path search, so the total grows faster than the square of the constellation's size.

## Smaller findings

- The first SGP4 omitted the drag term of the node. It was 0.2 m off after three days, which a 1 m tolerance would have
  hidden; the test uses 1 mm.
- HEALPix is linked statically. `ldd` lists 39 entries for the shared library, and 1,600 processes would load them.

## The resulting design

### Placement of replicas

Gateways without a zone are clustered by position, about four per zone, into at least five zones if there are five
such gateways. Tiles are divided into contiguous regions of about `region_user_count` subscribers. A tile is never
split, so a large city can unbalance them.

With five or more zones, a region has one replica in each of the five nearest. Otherwise it has three, spread over
zones first and gateway sites second. Controllers are named `REGION.RANK`, in order of distance from the subscribers. Elections
use the same order, except that the order after the nearest replica rotates by one every 16 regions. The leaders of a
failed machine therefore have their successors on several machines.

### Relay delay

Each satellite links to its four nearest neighbours in line of sight, and to gateways that see it above 10 degrees.
In a constellation of more than 1,500, only a fixed pseudo-random subset of about 1,500 counts as neighbours and
carries transit traffic, so the cost of a path search does not grow with the constellation.
Ground paths are great-circle fibre, as is the path of a satellite that the mesh does not connect. One-way delay,
before jitter, is a base plus propagation, up to a cap.

| Leg | Base, ms | Cap, ms |
|---|---|---|
| Access node to gateway | 15 | 45 |
| Gateway to controller | 5 | 30 |
| Site to site, across zones | 20 | 75 |
| Site to site, in one zone | 1 | 75 |

| Path | Default one-way delay | With `delay_ms = [a, b]` |
|---|---|---|
| Access node to controller, through a gateway | 20 to 75 ms from geometry, plus up to 5 ms of jitter | Uniform in `[a, b]` |
| Access node to gateway | 15 to 45 ms, plus up to 5 ms | Half of that |
| Controllers and gateways in different zones | 20 to 75 ms, plus up to 5 ms | Uniform in `[a, b]` |
| Controllers and gateways in one zone | From distance, plus up to 1 ms | Unchanged, unless `target` names one of them |
| Registry replica to a controller, a replica or an API agent | As between controllers. Agent `N` is at the site of slot `N` modulo the slots, in no zone | As between controllers |
| Terminal host to a registry replica or an API agent | 2 ms | Uniform in `[a, b]` |
| Radio | 5 ms to a satellite, 2 ms to a cell | Unchanged |

Both directions have the same distribution. Every hop takes at least 2 ms. A datagram waits at its receiver, so it outlives its sender.
On processes, batching adds up to 5 ms at a gateway or terminal host, and 1 ms elsewhere.

### Rounding of the model

Beam edges are rounded to five decimals, and their overlap uses the orbital rate plus the Earth's. Element sets are rotated from TEME by mean sidereal time, with UT1 taken as UTC.
A satellite covers nothing while SGP4 fails for it. Intervals of avoidance start at multiples of 64 epochs, and a bent pipe sees a gateway if it does at both ends of one.
The ratio of paired rates is the highest among the payloads, at least 1, and rounded up to an eighth. Fades and positions are evaluated at the start of each epoch.
