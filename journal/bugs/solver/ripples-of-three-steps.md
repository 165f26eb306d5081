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

Slowed water already took its levels ahead, which damps short waves far more than long ones. That now starts at a Courant number of 0.81, and is 0.01 steps at 0.9. Seed 5059 is then within 1 mm, and the worst of 15 such lakes has 1.1.
No steady flow changes. A wave that is 50 cells long loses 0.25% in each period, and only in the deepest fifth of the water's range.

| other cure | why not |
| --- | --- |
| an `alpha` of 0.85 | 6% more steps for every flood |
| one depth for both directions in slow water | it changes steady flows, and costs every light step more |
| damping by the step in the bed | flat lakes would keep all their waves, but a light step would have to read four more vectors |

Seed 5078 had been counted with this, but is something else. A steep surge of 180 mm breaks into wiggles of a few cells, whose phase at a gauge depends on the step. All three builds are 13 to 34 mm from the shortest steps there, at any step. Its greatest depths are within 6 mm.

## Test

`test_no_ripples_grow_in_deep_pools_with_uneven_beds`.
