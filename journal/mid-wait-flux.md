# The flux of the middle of a wait

## The problem

[Local steps](local-steps.md) raised hydrographs' peaks by up to 2.5%, where 1% was the bound. The error fell in proportion to the wait, and
[shorter waits](checking-levels.md) needed three times the updates to remove it.

The sign gave the cause away: peaks were nearly always too high. Sheet flow is a kinematic wave, and an upwind step forward in time smears such a wave in proportion
to 1 − C, where C is its Courant number. The reference runs at C near 0.03 in slow cells, and a waiting cell at 0.2 to 0.5. So waiting made the answer *sharper*. The cure is to give a face the flux of the
middle of its wait, and not that of its start.

## The options

| option | verdict |
| --- | --- |
| a half step first | twice the work and the halo |
| extrapolating the flux from the last one kept | worked out, not built: two thirds of the correction is stable only to C = 1/3 |
| a predicted depth in the flux | a task rebuilds fluxes from velocities and depths, so tiles would need a new layer |
| a factor on the velocity | where inertia counts, it compounds from step to step into a force |
| **a factor on friction** | where friction rules, it gives the right flux. Elsewhere it does nothing. The velocity carries it, so tiles are as they were |

The depth's change over its last wait predicts that over the next. It lives only within a task, in 20 spare bits of the cell's timer.

These are the worst errors against 6420355 at `alpha = 0.3`, on seed 11 of `bench/flood_accuracy.py` and two real terrains.

| correction | peaks, %: Colorado | Horton | Missoula, part | speed RMSE, m/s: gravel | steep |
| --- | --- | --- | --- | --- | --- |
| none | 2.2 | 1.9 | 1.4 | 0.015 | 0.015 |
| half of it | 1.1 | 1.2 | 0.83 | 0.011 | 0.014 |
| all, for all but one step of the wait | 0.42 | 0.47 | 0.34 | **0.065** | **0.040** |
| the same, fading as 1 − C by each face's speed | 0.68 | 0.71 | 0.55 | 0.011 | 0.020 |
| whole to a sixth of the cell's water given, none from half | 0.82 | 0.85 | 0.70 | 0.012 | 0.013 |
| **the same, for every step of the wait** | 0.32 | 0.64 | 0.33 | 0.011 | 0.011 |

The whole correction is the Adams-Bashforth rule, which is stable only to C = 1/2, and the ripples in the third row are that limit. Fading by a face's own speed misses a cell that drains
through two faces: on Merewether's streets it tripled the speeds' error. I had meant to leave cells that never wait as they were, but correcting them too was both better and cheaper.

Depths' errors fell about fivefold, and the outflow's from 0.51% to 0.21%. It costs a division and about 25 instructions a vector.

## What the new room did not buy

| try | vectors computed | why it was dropped |
| --- | --- | --- |
| a fifth level, of 16 steps | 5 to 8% more | nearly every vector has a cell that needs 8, and levels fall half as often |
| counting waves less where friction damps them | 1 to 3% fewer | with no waves at all it is 6 to 8%, and 10 mm of error on Missoula |
| twice the change of depth, and 40 s | 1% fewer updates on a county, and up to half on coarse grids | Colorado's peaks came back to 0.96% |
| no special rule for smooth ground | a third of the updates on paving | speeds 0.044 m/s off |
| no limit on a waiting film's speed | the same | outflow on paving 0.47% off, for 0.38 |

## The pit that sloshed

A pit of 2 x 2 cells, 70 m deep, sloshed by 0.65 m under rain. I took it for a resonance between levels, and then for one with changes of Δt. But it grew at the same rate with steps
of 0.24, 0.2 and 0.1 s, so it was in the equations. The scheme takes the water that enters a face's volume as the mean of two fluxes, and gives it the upstream face's speed. Where a film falls into a pool,
nearly all of that mean is the pool's own flow, so any motion away from the wall is pulled up to the film's speed. 6420355 has the same fault, as a false current of 0.17 m/s in that pit.

| a faster face in line speeds up at most | current in the pit, m/s | change of greatest depths, mm RMSE: Malpasset | paved hills |
| --- | --- | --- | --- |
| no limit | 0.125 | 2.3 | 0.9 |
| twice its own flux | 0.0005 | 17.6 | 3.3 |
| 4 times | 0.001 | 3.1 | 1.5 |
| 8 times | 0.001 | 2.5 | 1.1 |
| **16 times** | 0.002 | 2.4 | 1.0 |

Twice is what conserves momentum, but it also acts in every ordinary wave, and would move all results. Sixteen touches only the fault. It is written as a limit on the momentum, which needs no comparison of speeds.

## An outlet under rain

A rule of 0.3.0 widened the outlet's valley from 2 m to 5 m above its floor, which [raised one storm's outflow by 3.2%](checking-levels.md). Neither height is more exact, so a scenario with no inflow has 2 m again, and that storm is within 0.07%.

## On fresh seeds

Seeds 40417 and 77120 and four real terrains give 38 floods. All are within every bound but one section's peak, under Green-Ampt soil, which is 1.4% too high for half a minute as a steep front passes. The correction fades
out in such a front, which is the likely cause. The next worst is 0.63%.
