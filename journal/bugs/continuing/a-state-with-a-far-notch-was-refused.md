# A state with water in a notch that 0.6.0 cut too far was refused

Found by a model testing floods. An unchanged scenario could not continue what 0.6.0 had kept.

## Cause

0.6.0 cut a breach on through any bank near its own. The new rule gives other ground, and ground may not change under water. Some such breaches are now refused outright.

## Fix

A scenario that continues a state also cuts each breach that has begun by the old rule. If that gives the hash of the weirs that the state has, the old ground is known to the pixel.
The bank then stands again, and each cell gets the depth that holds its old volume. A breach that only the old rule can cut keeps its notch, as long as the weirs are the state's.

| option | against |
| --- | --- |
| keep the levels, and count what the bank displaces as soaked away | It loses water |
| find the old ground from the state's maps | They show only a cell's lowest pixel, so a sub-grid cell's volume is not known |
| keep every old notch | A sound dike would stay open |

Of 33 random states of 0.6.0, 14 were refused. All now go on, twice, and their ledgers balance to 1e-7.

## Test

`test_a_state_of_0_6_0_keeps_the_water_in_a_notch_that_it_cut_too_far`, on three states that 0.6.0 made.
