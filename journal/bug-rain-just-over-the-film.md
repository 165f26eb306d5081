# Rain just over the film peaked by the length of a step

**Found by** a model that swept random showers after [the fix to long steps](bug-long-steps-raise-peaks.md).

**How it showed.** After 1.02 to 1.3 mm of rain, the peak was up to 155% above that of short steps.

**The cause.** A face went from shut to Manning's flow for a whole millimetre as the water topped the film. The little water above it left in one step, so the
discharge was that volume over Δt. No step is short enough for a law with a jump.

## The fix

From 1 to 2 mm the speed rises in a straight line from nothing to Manning's. The law is then the same at any step. Four more faults showed once the jump was gone.
Each row adds to those above it, on showers that end 0.02 to 0.3 mm over the film.

| change | over 2% off | worst |
| --- | --- | --- |
| none | 22 of 30 | 155% |
| the ramp | 10 of 30 | 43% |
| no easing in a spell's last step: it foresaw rain that had stopped | 6 of 80 | 28% |
| old velocities give a clinging face only its direction, and open edges scale their thresholds | 7 of 120 | 6.2% |
| easing counts the ramp, and a film that has just begun to move is not still water at an edge | 3 of 120 | 3.2% |
| a change of depth may cross only half a cell in a wait | 0 of 120 | 1.7% |

On 360 fresh showers of 1.02 to 20 mm, one was over 2%. See below.

**What went wrong on the way.** A clinging face stays open for hours, and counted as water at rest beside the river: a slanting bank became rough, and a test's
river stood 2 cm higher and kept swinging. Such a face counts as shut for that. A face that opened in the rain's last step then waited 20 s with hardly any speed, so
clinging water doesn't wait in the next batch. I blamed the last 3% on open edges having no easing, and easing them changed nothing.

**The tests** are in `showers`, in crates/flood/tests/solver. One compares with short steps, and its first case was the known issue. One has the exact flow of a
plane. `sheet_flow_waits_and_keeps_its_depths_and_speeds` needs a mean wait of 4 steps to mean anything, and had 3.98. Its well is 25 m deep, not 20, and its bounds are unchanged.

**The cost.** Sheet flow holds up to 1 mm more water. The lightest showers take twice the updates. Missoula's storm takes a quarter fewer, and its deepest
cell goes from 27.01 to 26.99 m.

## Still open

200 mm/h on slopes of 20% with n = 0.013, in 30 m cells, peaks 3% high. It did before. With `max_dt_s` at 3 s it is 1.7%, and at 2 s 0.6%, so I take it for the basic step's
own error. I did not try a rule that limits that step. The test is `known_issue_a_cloudburst_on_steep_paving_in_coarse_cells_peaks_too_high`.

## Two older doubts

The Green-Ampt storm whose peak was 1.4% high is within 0.33% on both of its seeds. A released column is no faster than its fall allows at n = 0.001 and 0.012 too,
which `a_column_on_a_slope_gains_no_more_speed_than_its_fall_gives` checks.
