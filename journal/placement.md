# Placing shares on units

## Problem

A saturated beam must be at least 97% leased, yet every changed grant costs a map row, and each of
its ranges a history row. The water level moves with every arrival and departure, so following it
exactly changes many grants per changed lease.

## Options

Each row disables one mechanism of the chosen design in `placement_benchmark`. A cell is changed
grants per changed lease / history rows per changed lease / utilisation. These counts are
deterministic.

| Variant | 8,000 links, cap 1,000 | 40,000 links, cap 34 | 200,000 links, cap 34 |
|---|---|---|---|
| Chosen | 2.02 / 5.15 / 98.8% | 1.24 / 2.32 / 98.9% | 0.96 / 1.00 / 99.1% |
| `share_tolerance` 0 | 16.93 / 23.10 / 99.6% | 3.28 / 5.42 / 99.1% | 0.97 / 1.00 / 99.1% |
| Corrections stop at the share | 10.31 / 13.54 / 99.0% | 2.24 / 3.76 / 98.9% | 0.96 / 1.00 / 99.1% |
| No unused headroom | 2.27 / 7.36 / 99.4% | 1.47 / 4.07 / 99.8% | 0.99 / 1.29 / 100% |
| Changed grants only grow and shrink at their ends | 2.01 / 9.79 / 98.6% | 1.24 / 2.94 / 98.9% | 0.96 / 1.01 / 99.1% |

- **The tolerance alone gains little.** A newcomer among 100 equal users needs one unit from each if
  nobody may fall below its share. Overshooting by half the tolerance takes the same units from far fewer
  users, and cuts changed grants by a factor of 5 in the first column. It makes shares less equal;
  the effect on the geometric mean rate was not measured.
- **Headroom** of 1 to 2.5% absorbs arrivals and the slivers that best fit leaves. It costs under one
  point of utilisation and saves 22 to 43% of the rows. It also makes reviews of a whole beam rare.
- **Growing and shrinking at range ends** was the first plan, and fragments the beam. A best-effort
  grant that changes gets a new version anyway and its units are free at once, so placing it afresh
  costs nothing and nearly halves the rows of large grants. Grants with a floor still change at
  their ends, since moving them would put all their units in quarantine.

With 10,242 changes in every epoch among 40,000 links, placement took 387 to 541 ns per change in
three runs on a loaded machine, which is 4 to 5.5 ms per epoch. Utilisation was then 96.1% in every
variant. The likely cause is the quarantine of the units that shrinking grants with a floor release.

## Other decisions

- Counts (`ShareBalancer`) are separate from units (`BeamAllocator`). Safety depends only on the
  second, whose bitmap asserts that no unit is taken or released twice.
- Placement counts maps instead of reading the clock. A skipped epoch only lengthens a quarantine.
- `WaterLevel` interpolates, so shares can exceed the beam: 100 leases with a cap of 101 all get
  their cap. Shrinking therefore repeats with a lower level until the targets fit.
- Plans carry integer levels. Taken literally, level 1 for 6,700 users leases 67% of the beam, so the
  access node keeps its own fraction.
- The range limit can starve a floor. With 2,500 floors of 2 units between holes of 2 units, a floor
  of 4,000 fits by count only. Moving the others out of one window serves it in the seventh map, with
  no gap for them.

Heap use, from `mallinfo2`: 1.7 KB for an idle node with one session, and 76 bytes per link with
10,000 links of which 10% are active.

## The resulting design

### Shares

A link's share is the lower of the plan's level and the beam's own water level, times its weight, clamped to its floor and cap. That water
level covers all regions, so they meet at equal levels.

A grant within `share_tolerance` of its share keeps its units. If active links outnumber the units that floors leave, those
without a floor take turns on one unit. Shared protection copies get the units left at `copy_level_units`, or `copy_share` of those that floors leave if that is more. Each is granted in full or not at all: first those of minimums on a cell, and then the smallest.
A [backhaul limit](backhaul.md#at-an-access-node) lowers the caps first.

### Units

A released unit stays in *quarantine* until the last epoch ever announced for it has passed: by default 2 more epochs
for a floor, and none for other grants or on a [contended beam](floor-table.md#contended-beams). New floors take best-effort units
instead of waiting.
