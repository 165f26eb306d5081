# After a breach, a sub-grid state refused any change of a weir or a bridge

Found by a model testing random floods. A new barrier on dry ground was refused, since "the ground can't change". A state of 0.6.1 with a narrow bridge could not go on at all: the bridge was refused until it had `width_m`, and with that line the ground was said to have changed.

## Cause

One hash covered all weirs and bridges. Once any breach had begun, any change in it counted as another notch.

## Fix

A state now keeps a hash of its notches' floors alone. An older state has none, so something else must tell.

| evidence | verdict |
| --- | --- |
| The old hash, with the bridge's width left out | The width also changes the bridge's shares, so that hash can't be made again |
| The maps of greatest level and depth beside the state | They are optional, may be rounded, and say nothing of a bank that was dry |
| Each wet cell's bed, from the state's level and depth | Exact in plain cells. A thin bank can be notched without changing its sub-grid cell's lowest pixel |
| **That, and the kept depths must hold the ledger's volume on the new ground** | The limit is the ledger's own, 1e-5 of all water. A notch that is 0.1 m deeper in the fixture is refused |

The same test chooses between today's notches and those that 0.6.0 or 0.6.1 would have cut. It reads the old state's wet cells once, and only if the weirs differ.

What it can't see: an older state's notch that is dry, or whose change is under that share of the water. The ledger then still balances. A sub-grid state of 0.7.0 with a sewer is not judged, and has to go on once with its own weirs.

An older test expected a refusal for a gap of 12.5 m in place of 12. In plain cells both cut the same notch, so that is now taken, and the test checks its volume, and a gap of 20 m.

## Tests

`crates/flood/tests/solver/dead_ends.rs`, with states of 0.6.1 and 0.7.0. It also writes the line that each of five refusals proposes into the scenario, and continues the run.
