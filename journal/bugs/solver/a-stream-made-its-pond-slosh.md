# A stream made its pond slosh

**Found by** a model that swept random showers to judge a prototype of a new kernel. In 9 of 45, some section of 0.5.0 peaked over 2% away from a run
with short steps, and the worst by 10%. Its sections crossed the whole catchment, so the first guess was that they summed opposing flows, which magnifies any error.

**It was real, and the length of the step was not the cause.** Short steps were wrong too.

## How I knew

I repeated the sweep on 60 showers, with a second reference whose steps were four times shorter again. Eleven were over 2% off, and the worst by 107%. In that one the two
references differed by 9% from each other, so they had not converged either. Then I drew the hydrographs, which should have come first. Eight of the eleven were not a rise
and a fall but a wave with a period of 10 to 130 s, that often grew by itself, and did so in all three runs. Each of those sections crossed a pond.

The smallest case is a gully one cell wide, with a slope of 10%, n = 0.02 and a pond of two cells, under a steady 60 mm/h. The rain above the pond's middle is 0.035 m³/s, so no more can
pass it.

| pond | greatest discharge, m³/s: 0.5.0 | 0.5.0 at steps of 0.1 s | fixed | fixed, at 0.1 s |
| --- | --- | --- | --- | --- |
| 0.3 m deep, which fills and spills | 0.606 | 0.430 | 0.0350 | 0.0350 |
| 0.6 m deep, still filling | 0.814 | 0.787 | 0.0165 | 0.0165 |

## The cause

The scheme takes the water that enters a face's volume as the mean of two fluxes, (Qk + Q) / 2, and gives all of it the speed uk of the face upstream. Where a thin, fast stream
falls into a pond, Q is the pond's own motion, and may be far greater than Qk. The force then has a part Q·uk, which is in phase with the face's own velocity. That is a negative damping, so the pond's waves
grow until friction stops them. The same happens sideways, where a stream falls into the cell beside a face.

[An earlier fix](../../mid-wait-flux.md#the-pit-that-sloshed) had met this in a pit 70 m deep, and capped the force at 16 times the stream's own. That cured the pit, where the stream is a film and the pond
is huge. But under the cap the damping was still negative, so an ordinary pond still sloshed at many times its inflow.

## The options

The figure is a hydrograph's *swing*: how far it travels up and down, in peaks. One rise and one fall make 2. The columns are the six showers that swung most.

| rule | 47 | 26 | 50 | 10 | 28 | 3 |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0: a cap of 16 | 40 | 31 | 100 | 20 | 18 | 9.5 |
| a cap of 2 | 43 | 26 | 100 | 14 | 20 | 8.9 |
| no terms from the sides (to find the cause) | 36 | 31 | 106 | 15 | 9.5 | 9.6 |
| no gain of speed in line (likewise) | 15 | 4.2 | 2.6 | 7.0 | 6.8 | 9.9 |
| the pond's own water is slow, but only while Q > Qk | 42 | 24 | 24 | 10 | 18 | 9.3 |
| the pond's own water is slow, in line | 12 | 2.9 | 2.6 | 5.5 | 5.7 | 5.1 |
| **the same, and to the sides** | 10 | 3.5 | 2.6 | 3.3 | 2.0 | 5.0 |
| damping all waves, by taking the slope 0.1 step further ahead | 2.3 | 2.5 | 2.6 | 12 | 3.6 | 5.1 |

I had expected a lower cap to do. It does nothing, because a cap leaves the other half of each wave, in which the force falls as the pond moves back. Damping all waves hides the fault,
and by an amount that depends on the step.

**The rule.** Water that a face takes from a neighbour is at most twice as fast as the neighbour's flux would be at the depth of the face's own cells. It may always be as fast as the face
itself. A stream in line still brings all of its own momentum. So:

- Nothing changes where the depth less than doubles from a face to the next cell, which is all smooth flow.
- A steady flow along a line is exactly as it was, whatever its depths. So is a standing hydraulic jump.
- At a factor of 2 the force no longer grows with the pond's motion. A factor of 1 was no better: 6 of 120 showers over 2%, against 5.

## The result

`bench/flood_showers.py` is the sweep. Each build is compared with itself, at steps of 0.02 s for each metre of a cell's side. The rule was chosen on other seeds.

| showers | build | median of the worst peak's error | over 2% | worst | swing over 5 | worst depth RMSE |
| --- | --- | --- | --- | --- | --- | --- |
| 60 on the script's own hills, from seed 1000 | 0.5.0 | 0.47% | 6 | 18% | 6 | 1.5 mm |
| | fixed | 0.39% | 2 | 3.5% | 4 | 0.3 mm |
| 120 on Missoula and two generated terrains, from 2000 | 0.5.0 | 0.67% | 21 | 58% | 22 | 4.5 mm |
| | fixed | 0.53% | 5 | 4.0% | 13 | 0.9 mm |
| 120 more, from 5000 | 0.5.0 | 0.47% | 21 | 51% | 27 | 4.9 mm |
| | fixed | 0.41% | 4 | 2.9% | 9 | 2.6 mm |

This understates the gain, since 0.5.0's reference sloshed too. In the twelve worst showers of the first sweep, its peaks at short steps were up to three times the new ones.

Merewether's and Malpasset's errors at the marks are the same to three figures, 0.155 and 3.40 m. The known answers hold at their old limits.

**The cost** is three divisions and about 40 other instructions for each vector. Missoula's storm took 15.2 to 15.7 s of one core against 14.9 to 15.7, and with AVX2 18.9 to 20.7 against
19.3 to 20.6, on a busy machine. So it is about 1%, which is within the noise.

## What is left

Eleven of the 300 showers are still 2 to 4% off. I drew seven of them. One is the tip of a front of runoff, a few steps long. One is a ripple of 2% from faces that wait, in 1.8 mm of rain.
Five are the crests of waves in a pond, which short steps show too, with nearly the same height and phase. Those waves start when a front arrives or two ponds join, and most die away, but slowly,
since the equations have only Manning's friction. To see whether any feeds itself, I let 40 mm/h fall for 1.5 to 6 hours on 48 more catchments, with free edges, and measured how far
their sections wobbled in the last tenth of that. The two worst of 0.5.0 fell from 31% and 15% of the flow to 0.6% and 0.4%. One is 2.9% in both builds, and I did not find why. The rest are within 1.1%.

The basic step is of first order in time: with no waiting at all, one such tip was 2.8% high
and not 3.1%. The manual states this error.

## Three ponds that still ring

In 3 of 180 later showers, from seed 9000, a pond rang for the rest of the run once runoff had reached it, with a swing of 70 to 100. In two of them the crests were about twice the mean flow. The ringing dies away slowly, and
is as strong with short steps.

Each pond has four to six cells, and starts to ring as it spills onto one more. To tell the equations from the scheme, I cut two of them out as rows of terraces, fed them a hydrograph, and split each terrace into more cells.
I also solved the whole showers on a bed that was interpolated between the cells' centres.

| cells for each one, along a side | 1 | 2 | 4 | 16 |
| --- | --- | --- | --- | --- |
| terraces of seed 9062: the highest crest, l/s | 14.0 | 16.1 | 17.1 | 18.2 |
| terraces of seed 9096 | 144 | 143 | 133 | 132 |
| smooth bed: the swing of 9062, 9096 and 9177 | 79, 101, 51 | 7, 17, 24 | 5, 7, 9 | |

So it is a true seiche of the terrain as given: far smaller cells keep it. A smooth bed loses it, so the real pond would hardly ring. That is an error of the terrain's resolution, which the manual states, and
damping it would damp real seiches too. Splitting the cells of the whole catchment showed nothing, since flat terraces delay the runoff by many minutes.

**The tests** are `ponds` in crates/flood/tests/solver. They hold a pond's discharge to the rain that falls above it.
