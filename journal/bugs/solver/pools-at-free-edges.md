# Telling a lake from a river at a free edge

**Found by** a model that tested [the fix to outlets](free-outlet-latches-shut.md).

| case | with that fix | 0.4.0 |
| --- | --- | --- |
| A river on 1 m cells that falls by 1 in 10,000, under rain | It was held: 195 m³ left | 7,357 m³ left |
| A lake whose depths are rounded to 1 cm | It drained | The same |
| A lake under 8 mm of rain, with a `[[level]]` that never meets it | It drained | It held at 8 mm, and drained at 12 |

**The cause.** Each face called its first water a lake if the level varied by 2 mm or less over 16 cells. No tolerance can do that: rounding needs a wider one,
and a lowland river a narrower. And any source in the scenario let every lake give way.

## The fix

One task judges each body of first water as a whole, in `edges/pools.rs`. Rounding scatters levels and a river tilts them, so a plane is fitted, and the body is
at rest unless the plane explains the scatter. It gives way only if a source's water can be followed to it.

Level water that a source does run into is a lake with a stream, or a river that was started level. Nothing in the files tells them apart. At an edge that is free
only by default it is refused, with a `[[level]]` for the one and a `[[boundary]]` for the other.

| try | outcome |
| --- | --- |
| no pool at all for a body that slopes | A wet river between free, flat sides lost all its water through them. Still water seeds a current at any open face, so a face across which the water is level keeps a pool that gives way |
| comparing the surface's slope with the bed's (not built) | A river that ends in a scour hole would pass for a lake |
| a band of a tenth of the depth, and no rounding step | [Shallow lakes still drained](first-rules-for-edges-misfired.md) |

**The tests** are three in python/tests/test_flood_inputs.py, which failed before. `outlets` and `edges` in crates/flood/tests/solver add roundings up to 0.1 m,
a rounded river that falls by 1 in 20,000, and both answers to the refusal.

**What it can't tell.** A lake whose bed varies by less than its depths' rounding has the numbers of a river. A lake under 2 m above an inflow's way out, with no higher
ground between, counts as fed.

**The cost.** A wet start traces the outline once, and reads up to 260,000 cells around each part of it that is wet.
