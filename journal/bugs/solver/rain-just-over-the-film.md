# Rain just over the film peaked by the length of a step

**Found by** a model that swept random showers after [the fix to long steps](long-steps-raise-peaks.md).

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
plane. `sheet_flow_waits_and_keeps_its_depths_and_speeds` needs a mean wait of 4 steps to mean anything, and had 3.98. It asks that of a well of 25 m, and 3 steps of the one of 20. Its bounds on the error are unchanged.

**The cost.** Sheet flow holds up to 1 mm more water. The lightest showers take twice the updates. Missoula's storm takes a quarter fewer, and its deepest
cell goes from 27.01 to 26.99 m.

## A cloudburst on paving

200 mm/h on slopes of 20% with n = 0.013, in 30 m cells, still peaked 3% high, as it did before. I meant to limit the rain of one step, but the peak comes 145 s
after the rain has stopped. It is the basic step's own error. These settings were tried on 36 bursts on paving, in cells of 10, 30 and 90 m, against steps of 0.2 s:

| setting | over 2% off | worst | steps |
| --- | --- | --- | --- |
| the defaults | 4 | 2.8% | 1 |
| `max_dt_s = 3` | 0 | 1.4% | 1.18 |
| `max_dt_s = 2` | 0 | 1.3% | 1.46 |
| `alpha = 0.6` | 0 | 0.8% | 1.34 |

So while a storm builds on smooth ground, no basic step is over 3 s. That figure is measured, not derived. It costs up to two thirds more steps in coarse cells, and
nothing in those under 13 m. The test is `a_cloudburst_on_steep_paving_in_coarse_cells_peaks_as_in_short_steps`, whose first case was the known issue.

Ground that soaks has [its own page](a-film-on-soaking-ground.md).

## Two older doubts

The Green-Ampt storm whose peak was 1.4% high is within 0.33% on both of its seeds. A released column is no faster than its fall allows at n = 0.001 and 0.012 too,
which `a_column_on_a_slope_gains_no_more_speed_than_its_fall_gives` checks.
