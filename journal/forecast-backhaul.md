# Backhaul in admission control

## Problem

The forecast knew only beams. It ignored the capacity of feeders and gateways, counted bent pipes that saw no gateway, and called a minimum protected whose satellites all used one gateway.

## Model

- **The pool.** Cells and satellites with inter-satellite links reach every gateway, so one sum decides for them: all minimums fit in all gateways but the largest. It needs no samples, and is exact.
- **Routes.** At each instant a satellite has a feeder and, as a bent pipe, a set of gateways. Ledgers count their use beside that of beams. A network without either has no routes, and runs the earlier code.
- **Paths.** A tile's count of satellites became one more than the links that survive the worst single failure. All thresholds for searches and for protection use it. Passes are cut to their contacts with gateways,
  and the tight instants are taken from three rankings: usable satellites, paths, and the gateways' capacity after a failure.

## Dividing a load

The exact answer is a flow problem for each failure. These options were compared on paper, with n satellites that all see two gateways of capacity C. The optimum is C.

| Option | Fits | Verdict |
|---|---|---|
| Each satellite survives the loss of a gateway by itself, and the tile that of a satellite | C (n - 1) / n | Pays for two failures: a third at n = 3 |
| A ledger of gateways that is independent of the beams | C | Unsafe: it can put load on a gateway that the reserved satellites do not see |
| Satellites that share their only gateway count as one link | C | A nearly full second gateway makes the capacity nearly 0, although the first could be used alone |
| Each gateway's room is divided equally between the tile's links that see it, and each failure is then evaluated (kept) | C | Always feasible, and linear in the links and their gateways. It loses where one link could use more than its part |

A tile reserves, on each link and gateway, the most that any one failure puts there. A failed satellite's part counts beside its replacement, because its leases outlast it.
No linear program was compared with the result. `tests/forecast/backhaul_test.cpp` compares it with cases that have a closed form, and compares protection with brute force over 5 hours.

## Findings

- Minimums first filled 99 to 100% of a gateway. Floors then churned, because a handover holds a floor twice and first units need room. They now take 90%.
- While regions still admitted minimums, each sold the whole pool: three regions sold 187 of 80 Mbit/s in one seed. A limit that is shared worldwide needs the one forecast.
- Gateways are shared over about 9,000 km, so with limited gateways and bent pipes a local sample includes all tiles within that distance. `capacity` for the towns of `bent-pipe.toml` took 98 core-seconds,
  of which 46% looked up gateways per link and 13% recounted them per event. With indexes and running counts it takes 65.

## The bottleneck of a refusal

At the instant with the least room, the forecast tests the beams alone, then with feeders, and otherwise names the gateway with the least room. The registry both finds the verdict and commits the customer's decision, so it
keeps the bottleneck in memory in between. Carrying it through ledgers and answers would have changed two stored formats and the terminals' protocol, and would only add generated users and a change of leader during the request.

## The resulting design

### Backhaul

These rules apply only to a network that states [backhaul](../docs/network-model.md#backhaul) keys. With fewer than two gateways, all its minimums are `unprotected`.

- A minimum is charged its rate in whole units. Minimums take at most 90% of a feeder or gateway; handovers and first units need the rest.
- All minimums together must fit in all gateways but the largest, and with their dedicated copies in all of them.
- A bent pipe carries only what the gateways in its view carry. Each tile reserves there for its worst single failure.
- Best-effort floors are tested against the same limits, with [the loads that the other regions publish](bugs/regions-each-sell-the-gateways.md).
