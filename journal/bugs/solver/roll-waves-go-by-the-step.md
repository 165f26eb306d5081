# Roll waves are as high as the step and the cell let them grow

**Open,** and in 0.6.1 too, which gives the same figures.

**Found by** [a model that tried the last changes of 0.7](../../breaking-0.7.md). An inflow goes from 0.2 to 0.6 m²/s in 30 s, and back. After 500 m of smooth street it peaks at 1.28 m²/s, and at 0.86 in short steps.
That was first taken for a bore that is too high. The street falls by 10%, since the test adds its 8% to a slope of 2%. Its Froude number is 4.7.

## The short steps are not the truth

Past a Froude number of 1.5, the shallow-water equations with Manning's friction make any disturbance grow into *roll waves*. The peak at the foot is one of those, and smaller cells raise it.
These are peaks in m²/s. The last row is from a separate solver in one dimension, of second order (HLL fluxes, van Leer's slopes, Heun's steps), which was written for this and not kept.

| cell | 4 m | 2 m | 1 m | 0.5 m | 0.25 m | 0.125 m |
| --- | --- | --- | --- | --- | --- | --- |
| `alpha = 0.9` | 0.90 | **1.28** | 2.17 | 3.20 | | |
| 0.45 | 0.63 | 0.91 | 1.32 | 2.39 | | |
| 0.1, or 0.05 in cells of 2 m | 0.61 | **0.86** | 1.23 | 2.17 | | |
| second order | | 3.2 | 5.3 | 6.2 | 7.1 | 5.8 |

So both answers are far under that of the equations, and the default is the nearer. That doesn't make 6 m²/s the peak of a real street. The equations have no turbulence to limit such waves, and no measured ones were compared.

## The cause

Upwinding damps a wave, and a forward step gives back a share of that damping which grows with the Courant number. The flux of a step's middle (`lead`) makes up for that, but it fades out as the flood's Courant number goes from 0.25 to 0.75.
Stable flow hardly shows this. Here the damping is all that holds the waves back, and they grow exponentially with the distance.

| `alpha` | 0.9 | 0.8 | 0.7 | 0.6 | 0.45 | 0.2 | 0.05 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the solver | 1.28 | 1.17 | 1.07 | 0.99 | 0.91 | 0.86 | 0.86 |
| its formulas in one dimension, with no waits, light steps or batches | 1.32 | 1.18 | 1.09 | 1.00 | 0.93 | 0.89 | 0.89 |
| the same, with no `lead` | 1.44 | 1.32 | 1.22 | 1.14 | 1.06 | 0.95 | 0.90 |
| with all of it | blows up | 0.90 | 0.90 | 0.90 | 0.90 | 0.89 | 0.89 |

The second row clears the waits and the light steps. Taking the slope ahead by none or by twice as much moves it by under 2%. Nor is the step unstable by itself: a steady 0.6 m²/s arrives as 0.600.
`bench/flood_stability.py` could not have shown this, since it leaves out friction past a Froude number of 1.4.

I took the train of waves after a slow rise for a beat of the batches. But the formulas alone make such a peak too, and batches add under 2%. Any small disturbance will do: the hydrograph's corner, or a cell behind the inflow that starts to fill.
With such a cell, the even slope of 10% below peaks at 2.11, and not 1.24.

## Who is affected

These are even slopes of 500 m, fed in their first cell with the same rise of 30 s, unless the row says otherwise. The Froude number is that of 0.6 m²/s. The second-order solver has cells of 0.25 m.

| slope | n | | Froude | 2 m, `alpha = 0.9` | 0.45 | 0.1 | 10 m, 0.9 | 0.1 | second order |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10% | 0.1 | | 0.9 | 0.40 | 0.39 | 0.39 | 0.32 | 0.32 | 0.43 |
| 0.5% | 0.015 | | 1.2 | 0.37 | 0.36 | 0.36 | 0.34 | 0.33 | 0.37 |
| 10% | 0.05 | | 1.6 | 0.49 | 0.47 | 0.47 | 0.40 | 0.38 | 0.52 |
| 1% | 0.015 | | 1.7 | 0.54 | 0.51 | 0.51 | 0.43 | 0.40 | 0.57 |
| 4% | 0.03 | | 1.7 | 0.51 | 0.48 | 0.48 | 0.42 | 0.39 | 0.54 |
| 2% | 0.015 | | 2.3 | 0.91 | 0.79 | 0.76 | 0.56 | 0.46 | 1.14 |
| 10% | 0.03 | | 2.5 | 0.77 | 0.60 | 0.58 | 0.50 | 0.44 | 2.0 |
| 4% | 0.015 | | 3.1 | 1.25 | 1.05 | 0.99 | 0.67 | 0.51 | 1.6 |
| 10% | 0.015 | | 4.7 | 1.24 | 0.91 | 0.87 | 0.66 | 0.53 | 8.1 |
| 10% | 0.015 | 100 m | 4.7 | 0.63 | 0.61 | 0.61 | 0.60 | 0.57 | |
| 10% | 0.015 | 200 m | 4.7 | 0.66 | 0.63 | 0.62 | 0.61 | 0.56 | |
| 10% | 0.015 | 1,000 m | 4.7 | 2.95 | 1.21 | 1.12 | 0.63 | 0.47 | |
| 2% | 0.015 | rise of 300 s | 2.3 | 0.61 | 0.61 | 0.61 | 0.60 | 0.59 | 0.63 |
| 4% | 0.015 | rise of 300 s | 3.1 | 0.62 | 0.61 | 0.61 | 0.60 | 0.59 | 1.08 |
| 10% | 0.015 | rise of 300 s | 4.7 | 0.81 | 0.61 | 0.61 | 0.60 | 0.59 | 6.2 |
| 10% | 0.015 | rise of 1,800 s | 4.7 | 0.66 | 0.60 | 0.60 | 0.60 | 0.60 | |

It takes a Froude number over about 2, and some hundreds of metres. Under 3 or so it takes a quick rise too. Wherever there is a second-order peak, the default lies between it and that of short steps.
With `alpha = 0.45` the peaks were within 9% of those at 0.1, or 13% with a cell behind the inflow. Use that, and not `max_dt_s`, which does nothing until it is under the step that the peak has anyway.

Rain alone did not show it. Ten minutes of 150 mm/h on smooth slopes of 2% and 10% peaked within 0.4% of short steps, in cells of 2 and 0.5 m. Their Courant numbers stayed under 0.5.

## Fixes that were tried

**All of the `lead`** removes the step's part up to an `alpha` of 0.8 in one dimension. But in two, `bench/flood_stability.py` then has modes that grow by 23% a step at a Courant number of 0.7, and 78% at 0.9.
A constant half of it leaves 1.07 on the street.

**Shorter steps for fast, shallow water** were built: `signal` is at least 4U − 2.5W, which counts from a Froude number of 1.8.

| | as it is | with that rule | short steps |
| --- | --- | --- | --- |
| the street's peak, m²/s | 1.28 | 0.91 | 0.86 |
| its steps | 1,722 | 3,123 | |
| 2%, 4%, and 1,000 m of 10% | 0.91, 1.25, 2.95 | 0.84, 1.08, 1.24 | 0.76, 0.99, 1.12 |
| a town's storm: steps | 40,618 | 45,375 | |
| its updates | 1.96 billion | 2.06 billion | |
| its CPU seconds, in development builds on a busy machine | 68, 53, 47 | 63, 57, 56 | |
| a lowland's steps, and updates | 224,937, and 3.33 billion | the same | |

It was left out, and the tests were not run on it. It costs a town 12% more steps, and still leaves up to 11%. Above all, it lowers a peak that is too low for the equations already, and the cell would decide the answer as before.

## What stands in the way

An answer that depends on neither step nor cell needs a term that limits roll waves, such as an eddy viscosity fitted to measured ones, and cells small enough to resolve it.
Until then [the manual](../../../README.md#floods) says not to rely on such a peak. `test_known_issue_a_bore_on_a_long_street_is_too_high` checks only the step's part, and "too high" in its name means against short steps.
