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

### Four false flows

A tester found single cells up to 1.4 m/s too fast in 7 of 117 random floods, and shores of sub-grid cells at 2.9 m/s for 0.1. The benches had passed, since they judge means and hydrographs.
So [`flood_shores.py`](../bench/flood_shores.py) judges the worst cell, and [`flood_lakes.py`](../bench/flood_lakes.py) every reading. One build with a switch for each suspect then told the causes apart.

My first 220 floods showed mostly two things that are no fault of light steps: a cell that barely reaches the 1 cm from which speeds count, and the first step in which a front wets a cell. The bench now leaves out the first.

**Shores.** A deep stream can renew a thin face's water in one step, so a whole step just sets that face to the stream's speed. The tangent took that change for a force, and repeated it up to 15 times.
Now `kept` is less by the share that is renewed, beyond the face's own Courant number. That excess is 0 in an even current, so the linear analysis stands.

| m/s too fast in the worst cell of three rivers | | | |
| --- | --- | --- | --- |
| before | 0.63 | 0.40 | 0.56 |
| no light steps | 0.02 | 0.01 | 0.01 |
| no longer waits beside waves, which was the first suspect | 0.63 | 0.34 | 0.56 |
| no velocity heads | 0.60 | 0.34 | 0.62 |
| a face that is quickly renewed keeps its velocity | 0.50 | 0.04 | 0.03 |
| **`kept` is less** | 0.04 | 0.02 | 0.02 |

It was the sub-grid fault too: a river's 3.0 m/s fell to 0.15. In 60 sub-grid floods, the median worst cell is 0.04 m/s off with light steps and 0.03 without. So those cells take them again. A small sub-grid river then takes 7.7 processor seconds for 10.4, in one run of a development build. A release build of 0.6.1 takes 8.2.

**Two kinds of ripple** grew where a shallow current enters deep water. These are errors at a gauge, in mm:

| | a seiche | a tide | pools |
| --- | --- | --- | --- |
| before | 12.6 | 44 | 8.0 |
| a patch's neighbours are at most one level slower | 1.4 | 2.7 | 4.4 |
| and a pond's head goes by its inflow | 1.3 | 0.5 | 0.8 |
| 0.6.1 | 1.2 | 0.4 | 0.6 |

Without rain, a patch that only waves quickened had allowed its neighbours two levels more. That was meant for dry banks, but wet shallows then resonated with it. It had saved `tide` nothing, `week` 2% and the lowland 6% of their updates, and is gone.
And a cell's head had been capped by its *outflow*, so that a stream gives a pond none. A faster outflow then raised the head that drove it. The cap is now the momentum of the inflow.

**A jet that drove itself** had nothing to do with steps, so no comparison with shorter ones could show it. I saw it only because I printed 0.6.1 beside them. A face that [reaches a wall](walls-and-banks.md) took water from behind a stair at its own speed.
In a slit one cell wide, it so paid no velocity head to enter, and won one back on leaving. In 18 of 60 ragged basins that should have settled, speeds grew, up to 62 m/s. That water now has at most a multiple of the speed of the faces around.

| multiple, in a slit | basins with a jet, of 60 | a bridge in such a slit, over its law |
| --- | --- | --- |
| 1 | 0 | 0.944 |
| **√2** | 0 | 0.954 |
| 1.5 | 0 | 0.956 |
| 2 | 3 | 0.968 |
| 3 | 8 | 0.977 |

So the margin is measured, and not proved. With 1, channels of plain cells moved by about 1% at most, and a sub-grid one went from 4.6% too deep to 6.2%. With √2 it has 4.6% again.

**Still open,** and in 0.6.1 too: the first wetting of a cell under a sudden front, and steep steps in sub-grid cells. Ripples in pools between sills [had another cause](bugs/solver/ripples-of-three-steps.md), and so had [pits that rose too high](bugs/solver/light-steps-dammed-a-surge.md).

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

### That rule was wrong

A model that had written none of it tried the weak case. Its channels were 4 cells by 1,000, and their water came in through shallows, so that no source stood in the deep part. The solver before was within 0.9 mm of steps a third as long.

| case | error with slowed waves |
| --- | --- |
| a fjord of 20 km, under a tide of 1 m | 34 mm at a gauge, and 25 mm in the greatest depths |
| a reservoir that an inflow of 3 m³/s raises by 60 mm | 34 mm |
| a fjord that is 24 cells wide | 7 mm |
| a free seiche of 20 mm | it **grows**, and the greatest depth is 46 mm too high after five periods |

Our own harbour had its level in the deepest water, so nothing was slowed there, and the test passed for the wrong reason. I see two causes. The root of the count is far less than a channel's length. And the step follows the wave's phase:
the fall is least just when the current is fastest, so inertia is added at full speed and taken away later, which pumps the wave like a swing. A tighter estimate narrows that window, but does not shut it.

Commit 13c741e8 has that rule.

### Measure the error instead

More inertia acts as a pressure on the surface, which is a share of the water's own departure from flat. So the error is about the *range of levels* in the slowed water. That is the sum of the falls along every path, with no guess at length or shape.

Lakes at different heights must not add their difference, and labelling them would take trips. So each deep patch sets the bits of its levels in a ring of 128 ticks of 0.12 mm. One lake's bits lie together, and the count of neighbouring bits is the sum of all lakes' ranges.
An OR doesn't depend on blocks. The signal to plan for grows as the square of the range, and reaches the true one at 2.5 mm. It never falls again, which stops the pump.

| worst error of a level in 20 long lakes of each kind, mm | seiche | tide | filling | surge | swing | pools | shower |
| --- | --- | --- | --- | --- | --- | --- | --- |
| true waves from 4 mm | | | 5.3 | 7.2 | 6.2 | | 6.5 |
| from 2.5 mm, on other seeds | 2.5 | 3.2 | 2.4 | 3.5 | 6.1 | 2.6 | 2.1 |

The blanks were spoilt by the ripples above, which is how I found those. A *swing* is an inflow at just the true seiche's period. Slowed water misses that resonance until it shows, so this error adds up, and the range doesn't bound it.

A model that had written none of it then found two more holes:

- **A wave crossed a trench between two batches' ends,** and left no trace, since slowed water reflects nothing. Greatest depths were 161 mm off. Now each task also measures how far any deep level has moved, and twice that counts as a range. That leaves 10 mm, where 0.6.1 has 6.
  It also sees a trench of which each patch has only one cell. A trench further on was 30 mm off, but the wave is a bore by then, and with no trench at all both builds are 48 mm from shorter steps.
- **Wind drives gyres under a flat surface,** and a ring canal's discharge was 95% low. So nothing is slowed under wind. The eddies of a slow jet are delayed likewise, by up to 0.02 m/s in the bench.

On 105 further lakes, the bench then failed twice: by 68 mm in the pools above, and by 14 mm on a steep surge of 180 mm, where 0.6.1 has 13.

| steps | before | now |
| --- | --- | --- |
| `town`, scale 1 | 133,500 | 32,328 |
| `town`, scale 16 | 133,700 | 50,629 |
| a crop of the largest town's cliff | 21,212 | 11,369 |

None of those redid a step. At scale 16 the lake's range is 1.2 mm, and streams that fall 3 m off its rim set the step, at a true 5 m/s. At scale 400 I estimate several mm, so it should keep its true waves. That was not run.
`week` is a river, whose scour hole has a slope and a current, so it gains nothing.

**Why not more small steps for the deep patches alone?** A true wave crosses a halo of 21 cells in about 30 of today's steps, however the work is cut. So rounds could at most halve without a wider halo. It was not built.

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

Hazard below a dam would have been far too low. No test had looked below the drop. Commit 9d62e0e4 has the rule.

**Only films are braked now.** A fall drives water by at most a cell's side and 400 times its own depth. These are speeds at the brink and at the toe, in m/s:

| drop, and m²/s | Rand's toe | no limit | 200 depths | 100 depths |
| --- | --- | --- | --- | --- |
| 2 m, 0.2 | 4.6 | 5.0, 4.4 | the same | the same |
| 7 m, 0.2 | 6.6 | 8.2, 6.6 | 7.8, 6.3 | 6.6, 5.5 |
| 28 m, 0.2 | 9.6 | 14.2, 9.8 | 7.8, 6.3 | 6.6, 5.5 |
| 28 m, 1 | 12.2 | 17.6, 16.1 | 13.7, 12.8 | 11.3, 10.7 |
| 28 m, 5 | 15.6 | 19.4, 19.1 | the same | 19.1, 18.9 |
| the crop's steps | | 19,103 | 10,268 | 9,594 |

At 400 the crop takes 11,366 steps, and the third row's toe is still over 7 m/s. So it has a price: a film at the foot of a high cliff is up to a quarter slower than Rand's law, taken far beyond the drops that it was made for. Its speed at the brink was too high, and is less so.

## What each change gained

These are single runs of early builds, on a busy machine, against the commit before. Counts of steps are exact. Processor seconds are good to about a fifth, except where both builds shared one core. None has the last rules for slowed waves and cliffs.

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
