# Light steps and slowed waves

## The problem

Waves cause over 90% of a river's or a tide's updates, and one place sets the step for all. In a town of 1 m cells, a still quarry lake, 20 m deep, set it for 134,000 steps.
In a larger town, a film that fell 28 m off that quarry's rim "moved" at 15 m/s, and set it instead. Fewer steps are worth most, since each 16 of them are a round between machines.

A prototype had two cures. *Light steps* kept a whole step's advection and friction. *Slowed pits* gave more inertia to any face that was deeper than its patch's shallowest cell. It missed three limits of accuracy.
Neither cure survived as it was.

## Light steps

### Kept advection is unstable

I made the steps linear before writing any code, as `bench/flood_stability.py` now does.

| light steps find anew | whole steps | worst growth in a step |
| --- | --- | --- |
| the slope, and the depth that flows (the prototype) | every 4th | 1.9% |
| the same | every 8th | 0.7% |
| those and the velocity head, but the slope is not taken ahead | every 8th | 1.9% |
| **those, the velocity head, and the slope ahead** | every 2nd to 16th | none |

A kept advection acts out of phase with a wave. But a wave has no vorticity, so all the advection that it feels is the gradient of the velocity head. With the head taken from the faces by which water enters, that gradient is exactly
the upwind difference. It costs about 15 operations a cell, and needs no old flows of other rows. Only eddies and friction are kept, and they change at the water's own pace.

A light step is the whole step's tangent: with nothing changed, it gives the whole step's velocity again. So walls, sub-grid faces and limited flows need no second formula, and no steady flow can move.

### A kept direction feeds ripples

My first light step also kept each face's upwind side. It passed every bench, and the quarry's greatest depths were 20 mm too high. On a steep bed the depth that flows differs by direction. The true scheme switches it as the velocity passes 0, which costs no energy.
Switching it later does, whatever the amplitude. Ripples grew to 2 mm, against 0.14 mm. The depth that flows is now new at each step, for 16 more operations. Sub-grid faces are the same both ways, and keep their side.

### When a step may be light

| rule | why |
| --- | --- |
| water crosses at most half a cell between whole steps | the linear analysis holds up to 0.6 |
| no depth changes by over 0.5% of its patch's greatest | with the waits' own 10%, storms' peaks were up to 0.72% off, where they had been 0.18%. With this, 0.40% |
| the patch is 0.1 m deep, and under rain at least three steps in four are light | a storm's few deep patches are scattered. One light step for each whole one made Missoula 2% slower |
| no face without a velocity has a difference of level over 2 cm | at the instant when a dam goes, nothing has a gain yet. Ritter's solution was 75 mm off, and is 32 |
| this is decided only at every fourth step | a choice for a whole patch carries news across it. At every step, that would need four times the halo |

A patch used to make its neighbours at most one level slower, even dry ones. Beside a tidal channel, those took over half of all whole steps. Without rain, a patch whose haste is only its waves' now allows them two levels more.

### Not in sub-grid cells

A tester let a river rise up its bank in sub-grid cells. About 50 of 15,800 wet pixels, all at the shore just beyond a patch's edge, had greatest speeds of up to 2.9 m/s, where shorter steps and the solver before gave 0.1.
Their depths were up to 30 mm too great, and their arrivals 155 s off. Plain cells were within 0.08 m/s. So sub-grid cells take no light steps, and ease no neighbour. I did not find which of the two was at fault. With that, the same river is within 0.08 m/s. It gives up the sub-grid river's gain below.

Among 117 random floods of plain cells, seven had one cell that was 0.5 to 1.4 m/s faster than with shorter steps or the solver before, which had one such flood. That may be the same fault, and is not traced.

## Slowed waves

More inertia changes no steady flow. It needs a little more fall to change a flow: q'·Δx/c² across each cell. The hard part was a rule that slows a quarry and never a tide.

| rule | what went wrong |
| --- | --- |
| as slow as the patch's shallowest cell (the prototype) | It has no bound. A narrow tidal creek has a dry bank in every patch. And it leaves a wide, still lake alone |
| a discharge so small that stopping it makes a wave of 1 mm | Streams that fall into the lake make jets, which are far over that and make no waves |
| a fall of 0.01 mm in any cell | That is the size of the rounding in 20 m of water, and of those jets. The step jumped about, which fed ripples, which kept it jumping: 103,000 steps, and depths 10 mm off. And it allows 10 mm along a harbour of 2,000 cells |
| the same, but ten times that in a hole | It needed a ring of beds round each patch, and helped only holes |
| **the sum of all falls, over the root of the number of patches** | |

The last is the mean fall times the water's breadth, so it doesn't depend on the size of the cells, and a few jets count for little. The sums are whole numbers in twelve classes of signal, so no bit depends on blocks, and the clock solves
for the step at once. A controller that looked only at today's error would hunt, since the error leaps when the step reaches the river's own waves.

At first only the *added* fall counted. A seiche of 1 cm in a channel one cell wide was then a tenth too slow, and 5 mm out after six periods. The whole fall counts now.

Its weak case is one long channel a patch wide, where the estimate is too small by the root of its length. A planned 0.5 mm can then be 5 mm along 400 cells. No cell's fall may pass 0.2 mm in any case.

Slowed water damps its shortest ripples. That damping first lay inside the filter for rounding, where it did nothing: the filter's own threshold kicks a deep lake at just that size.

**Storms broke.** A pit that rain fills is calm until it spills, and then needs its true waves within a batch. A flood of rain alone keeps its restart point at the start, so one member of a forecast redid 14,345 of its 18,666 steps.
Slowing had saved storms nothing: Missoula took 4,664 steps, against 4,651. So after any rain, only a flood whose first water still has the fastest signal is planned for slowed waves, and that moves its restart point often.

**The price** is a broken batch when something reaches a lake that was slowed. A flood through a lake redid 936 of its 13,553 steps, and had redone none.

### The rule is wrong, and is off

A model that had written none of it tried the weak case. Its channels were 4 cells by 1,000, and their water came in through shallows, so that no source stood in the deep part. The solver before was within 0.9 mm of steps a third as long.

| case | error with slowed waves |
| --- | --- |
| a fjord of 20 km, under a tide of 1 m | 34 mm at a gauge, and 25 mm in the greatest depths |
| a reservoir that an inflow of 3 m³/s raises by 60 mm | 34 mm |
| a fjord that is 24 cells wide | 7 mm |
| a free seiche of 20 mm | it **grows**, and the greatest depth is 46 mm too high after five periods |

Our own harbour had its level in the deepest water, so nothing was slowed there, and the test passed for the wrong reason. I see two causes. The root of the count is far less than a channel's length. And the step follows the wave's phase:
the fall is least just when the current is fastest, so inertia is added at full speed and taken away later, which pumps the wave like a swing. A tighter estimate narrows that window, but does not shut it.

So steps are planned for true waves, and `Model::with_slowed_waves` keeps the rule for tests. That gives up the town's four times fewer steps. Untried cures:

- Keep the momentum, and not the velocity, when a face's inertia changes. That would turn the pump into damping.
- Let a run's slowing only ever lessen, once its deep water has shown a wave.
- Divide the sum of falls by the root of the *still* patches alone, so that a channel that moves as a whole counts in full.

## Cliffs

The equations push water forwards by g times the slope, however steep. On a slope θ, the true speed forwards is Manning's for a slope of sin θ·cos^(10/3) θ: 0.22 at 1 in 1, and 0.06 at 2 in 1. So a step of over a cell's side now drives less the
higher it is, down to a slope of an eighth. That lies between the old law and the true one everywhere, and changes nothing up to 1 in 1. The prototype passed critical flow at such a brink, which would not slow the later faces of a cliff
that is several cells wide.

**That was wrong too, and is gone.** The same tester put thick flows over drops, in cells of 1 m. The reasoning holds on the cliff's face, but the energy of the fall comes back as speed at its foot, and the rule threw it away.

| speed at the toe, m/s | Rand's law of 1955, or the energy | without the rule | with it |
| --- | --- | --- | --- |
| a drop of 2 m, 1 m²/s | 5.9 | 5.1 | 3.2 |
| a drop of 3 m, 5 m²/s | 8.4 | 8.0 | 5.9 |
| a dam of 4 m, overtopped by 3 m²/s | 8.4 | 7.0 | 4.0 |
| a spillway of 20 m at 2 in 1, 5 m²/s | about 20 | 17.3 | 11.9 |

Hazard below a dam would have been far too low. No test had looked below the drop. Commit 9d62e0e4 has the rule. Braking only films of a few centimetres would still cure the large town, and is untried.

## What each change gained

These are single runs of early builds, on a busy machine, against the commit before. Counts of steps are exact. Processor seconds are good to about a fifth, except where both builds shared one core. None has the last rule for slowed waves.

| change | flood | before | after |
| --- | --- | --- | --- |
| light steps | `tide`, seconds | 157 | 88 |
| | a sub-grid river, seconds | 96 | 72 |
| | a fast brook, seconds on a shared core | 17.9 | 15.8 |
| | a small lowland's first day, likewise | 14.2 | 13.4 |
| neighbours that wait | that day, million updates | 241 | 227 |
| slowed waves | a small town, steps | 133,507 | 31,892 |
| | the first day of `week`, steps | 73,803 | 33,984 |
| cliffs, with slowed waves | a crop of the quarry's rim, steps | 21,212 | 6,377 |

Storms gained nothing. Before thin patches were left out, Missoula and a generated storm took 16% and 11% longer on a shared core, and that was not timed again.

## What stands in the way

- A light step takes about 50 ns a patch, and a whole one 250. In `tide`, light steps are then only 28% of the time. Whole ones, a task's start and end, and the level's scalar code are the rest.
- The small lowland has about four patches in each row that a step visits. Choosing and listing them is 17% of its time, more than any loop.
- A fast river's water crosses half a cell in two steps, so it has one light step for each whole one.
- A tide can't be slowed, so it has as many rounds as before. Smoothing each face's slope across the flow would raise the waves' limit from 0.71 cells a step to 1, with no wider halo. That is untried, and needs the depths of diagonal patches.
