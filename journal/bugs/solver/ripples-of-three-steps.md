# Ripples of three steps grew over uneven beds

Found by `bench/flood_lakes.py`, seed 5059. In the last of twenty pools, 13 m deep, the greatest depths were 45 to 68 mm too high, and 35 mm with 0.6.1.

## Cause

The first guess was a wait beside a sill. But every patch there has a deep cell, so none waits. The error had the shape of one short standing wave, and came only with some steps:

| `alpha` | 0.85 | 0.87 | 0.88 | 0.885 | 0.89 | 0.895 | 0.9 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| mm off | 0.1 | 0.1 | 0.1 | 0.1 | 37 | 0.1 | 45 |

The depth that flows is the upwind cell's. Over an uneven bed a flux therefore has a part that goes as |u|, at twice a wave's frequency, however small the wave is. If the period is three steps, the steps can't tell twice the frequency from once, and the wave drives itself.
That takes a Courant number of sin 60° = 0.866, which is just under the usual 0.9. So it needs a pool that is about as deep as the flood's deepest, and has a mode at that very period.

A model of a few lines, with only those fluxes and the slope, shows the same in 1,500 random pools:

| the bed varies by | none | 5% | 20% |
| --- | --- | --- | --- |
| worst growth in a step | none | 1.0% | 3.0% |
| with levels taken 0.002 steps ahead | none | 0.5% | 0.2% |
| with 0.01 | none | none | none |

## Fix

Still water's true waves are now planned for a Courant number of at most 0.862. That costs 4% more steps where such water sets them, and no accuracy.
Water that is slowed can pass that number. It takes its levels ahead, which damps short waves far more than long ones.

| other cure | why not |
| --- | --- |
| that damping from 0.81 on, with the steps as they were | It was my first fix, in dff6c26b, and cost no step. But on fresh seeds two steep surges were 4.4 and 6.9 mm off, where they had been 0.7 and 1.7, and the limit is 4 |
| damping only the smallest ripples | a pool that was once stirred hard could go on ringing |
| one depth for both directions in slow water | it changes steady flows, and costs every light step more |
| damping by the step in the bed | a light step would have to read four more vectors |

Seed 5078 had been counted with this, but is something else. A steep surge of 180 mm breaks into wiggles of a few cells, whose phase at a gauge depends on the step. All three builds are 13 to 34 mm from the shortest steps there, at any step. Its greatest depths are within 6 mm.

## Test

`test_no_ripples_grow_in_deep_pools_with_uneven_beds`.
