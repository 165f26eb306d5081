# The full shallow-water equations

The local-inertial scheme gave the same bits everywhere, and too often the wrong flood. A 3 m river at 45° to 30 m cells was
4.6 m deep, and 5.6 m if gauges were read every second, since the damping acted once a step. The head over a weir was 0.49 m
for 0.70, and Malpasset's RMSE was 4.6 m. The damping, the extra inertia of [flood-scheme](flood-scheme.md) and
[the brake](flood-brake.md) each stood in for the missing advection. So all three went, for Stelling and Duinmeijer's
staggered scheme, which a prototype had already tried with four additions. [flood-edges](flood-edges.md) has the edges.

## What each addition gains by itself

Each row is the finished solver with one thing switched off.

| addition | case | with | without | right |
| --- | --- | --- | --- | --- |
| flow depth min(h, 2d) | the river at 45°, 30 m cells | 3.27 m | 3.82 m | 3 m |
| | 10 m cells | 3.09 m | 3.19 m | 3 m |
| water keeps its speed round a shut face | the same, 30 m cells | 3.27 m | 3.66 m | 3 m |
| | 10 m cells | 3.09 m | 3.12 m | 3 m |
| ignoring differences of level that are rounding | a lake over a random bed, ten hours | 0 | 32 mm/s | 0 |
| critical flow over a rise | head on a levee, 2 m and 10 m cells | 0.697 m | 0.28 m and 0.34 m | 0.70 m |
| critical flow out of a source | 12,000 m³/s into one 10 m cell, ten minutes | 21 m/s, 4,003 steps | 50 m/s, 12,095 steps | |
| an edge's inflow comes at the speed of uniform flow | 1 m²/s onto a 5% slope: the deepest cell | 0.2996 m | 0.60 m | 0.2996 m |
| a level's water starts from rest | a tide on a round outline | 0.29 m/s | 6.3 m/s | |

The last three were not in the prototype, and its cases pass without the first and last of them. I found those by printing
the greatest speed of every case that I tried. Both have one cause: water that a source adds takes the velocity of the faces
around it, which is energy from nothing. A point inflow became a jet, and a current along a slanting level boundary drove
itself. My first guess for the current was the entry speed that I had also given to level cells. Removing that changed no digit.

The limit on a source then held a steep channel's first cell at critical depth, since critical flow only just meets the limit
and can't accelerate past it. Adding the bed's fall across the face to the energy freed it.

Starting from rest costs Hunter's wave its velocity head: 8 of its 8.9 mm of error. I kept it, because any smaller loss is a
source of energy.

## The state, and the rims

Without the outflow limiter a step reaches one cell. None is needed: within the Courant limit a cell gives at most 60% of its
water. The carry used to enter every step, so it was part of the rims. It now enters once a batch, on a block's own cells.
A batch doesn't depend on the block size or on the steps in a task, so the bits don't either.

| | before | now |
| --- | --- | --- |
| rim bytes for a cell of a side, in a task of 7 steps | 224 | 88 |
| bytes saved for a cell, in the largest blocks | 37 | 30 |
| Missoula on 16 nodes: steps | 5,809 | 4,661 |
| bytes sent | 2.43 GB | 0.76 GB |

Fluxes pass from one step to the next in a ring of rows and are never stored: the momentum pass already has the flow depth
that they need.

## A stale time step

Δt is chosen from a survey one batch old. Without a check, a 2 m surge that reaches a 60 m cliff ends in infinite depths.

| option | why not |
| --- | --- |
| cap speeds and depths locally, as before | the capped step reaches the maps |
| a block that sees trouble stops, and the others wait | how far the others got depends on the block size, and so would the records |
| always keep a copy of the state | doubles memory and saves, for runs that never need it |
| **go back to time 0, and keep copies only once a tenth of the run has been redone** | one late surprise can double the time |

I reasoned about the first three, and did not build them. The redo repeats the sound batches with the same steps, so a snapshot
that is already written stays true. On the cliff, the greatest depths are then within 3 mm RMSE of a run with `alpha = 0.2`.

Avoiding a redo is worth more than making it cheap:

- Foreseeing inflows from their series: 50 m³/s that start at 3,000 s redo nothing. Without it they redo 7,532 of 8,564 steps.
- I first allowed for twice the last batch's growth. But under rain the fastest signal grows in bursts, as streams meet:
  7.3, 7.5, 8.3 and 10.0 m/s in four batches. Three of three generated storms of 2,048² cells redid a batch in their first
  ten minutes. The plan now remembers the largest recent growth. One of the three still redoes 224 steps, and Missoula takes 1.7% more steps.
- Gauges no longer end a batch. Their readings are interpolated, so the maps have the same bits at any `output_every_s`.

## Speed

The momentum equation is four short passes over a row, where the old kernel had one pipelined by hand. I did not try the
pipelined form. By `perf`, with AVX-512, advection takes about 29% of the kernel, the slope and the weir limit 19%, friction
20% and the mass balance with its records 19%. With AVX2 a cell costs 41% more than before, and there are 20% fewer steps.

Seconds on 32 vCPUs with AVX2 and nothing else running: medians and ranges of three runs each, in turn. The river is
12,000 m³/s into one cell of a generated basin of 2,048² cells, and the storm is 60 mm/h on the same, each for an hour.

| case | 0.1.0 | now | ratio | CPU seconds, before and now | GB sent, before and now |
| --- | --- | --- | --- | --- | --- |
| Missoula, one core | 22.6 (22.4-22.8) | 25.6 (25.4-26.5) | 1.13 | 22.5, 25.6 | |
| Missoula, 16 nodes | 2.20 (1.94-2.43) | 2.22 (2.09-2.52) | 1.01 | 61, 63 | 2.43, 0.76 |
| the river, 12 nodes | 6.47 (6.32-6.92) | 5.85 (5.09-6.26) | 0.90 | 110, 100 | 10.5, 3.2 |
| the storm, 16 nodes | 10.4 (9.2-10.8) | 12.4 (11.5-14.3) | 1.20 | 298, 366 | 5.4, 1.8 |

Untried: applying the weir limit only to vectors near critical flow, other band heights, and other block shapes now that a
row's halo is one vector and not two.
