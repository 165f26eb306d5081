# An inflow entered a slanting chute from rest

**Found by** a model testing the solver. An inflow on the edge is to come in with the speed of uniform flow. If its chute met the edge even 3° from square, a depth of 1 m was up to 1.7 m, and 2.2 m at 20°.

**The cause.** The slope was fitted along the grid, where it ran into the wall. And nothing gave the water its speed along the edge.

**The fix** took four rules. These are the depths in metres, 20 m in.

| | 3° | 20° | 45° | 60° |
| --- | --- | --- | --- | --- |
| the slope and the way come from the valley's floor | 1.06 | 1.22 | | |
| faces along the edge take the river's slant | 1.08 | 1.19 | 1.29 | 1.34 |
| once it is supercritical, the inlet's speed goes towards Manning's, and the face ahead gains that | 1.00 | 1.00 | 1.24 | 1.36 |
| a face along the edge has no critical limit | 1.00 | 1.00 | 1.01 | 0.98 |

The first row is of a longer run. Two guesses were wrong. I thought that an inlet pulls its water up to Manning's speed, but it has no flux, so it could only keep the speed that there was, and any small loss added up.
And I applied the third rule on any ground. On a plane that falls diagonally, the slope along the grid gives too much speed, and a known answer was 4% off. So it holds only in a valley with two banks.
A slow river still gets no more speed than the water ahead has, or it would drive a jet into a pond.

I first gave slow water the slant too. Behind a dike, where the valley's steep land further on passed for its slope, that stirred a pool of 0.4 m/s up to 5. So only supercritical water takes it, and the first 16 cells must fall too.

The first cells at the inlet's two ends can still be up to 1.9 m deep at 20°.

**The tests** are `test_an_inflow_enters_a_chute_at_its_speed_at_any_angle`, `test_an_inflow_drives_no_jet_into_a_pool_that_has_drowned_its_chute`, and `a_chute_that_is_fed_at_a_slant` for the GPU.
