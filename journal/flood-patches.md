# The flood kernel on patches of 4 by 4 cells

This page has the design. [The next](flood-kernel-cycles.md) has the roofline, and what made it faster afterwards.

## The problem

0.5.0 gave each cell its own level, and computed rows of 16 cells with the lanes that were not due masked. An update took 60 to 72 cycles of one vCPU.

| 0.5.0, with AVX-512 | storm | Missoula | small river |
| --- | --- | --- | --- |
| cycles for each update | 60 | 64 | 72 |
| lanes with a face due | 50% | 53% | 75% |
| extra vectors for halos | 5% | 14% | 25% |
| time in the physics, in judging, and in the rest | 60, 20, 20% | 55, 19, 26% | 46, 16, 38% |

## The prototype

A model wrote one in C, with no halos, soil, structures, open edges or Courant check, and a step that was set by hand. These are its figures.

| candidate | gain |
| --- | --- |
| vectors of 4 by 4, with 0.5.0's rules | 1.28 times fewer vectors, and 1.17 on a river (counted) |
| compacted lists of cells | 2.0 times fewer, but a gather takes 20 cycles, so probably no faster |
| a change of 10% and not 2.5%, with a predicted depth | 1.5 times fewer |
| waits of 16 steps and not 8 | 1.15 times fewer; 32 or 64 give 4 to 7% more |
| a time step for each block | about 1.2 times fewer steps, which overlaps with longer waits (estimated) |
| an implicit predictor | none |

It was 2.6 times as fast on the storm, 3.2 on Missoula, 2.2 on the river, 2.8 on paving and 4.0 on Malpasset. Without the rule that a patch is at most one level slower than its neighbours, a storm's
peak was 517% off. With levels frozen for 16 steps, Malpasset's speeds were 0.065 m/s off. Its river was 18 mm off.

## The design, and what I chose against

**Tiles stay in rows.** A task copies the patches that it needs into a ring of 21 rows of patches, and copies its own back. Storing tiles in patches would save that, but maps, rims, saves, kept states and the restart
copy all read rows. I counted the copy at 6% of the instructions. It is 16% of the time, since it is also where a task first meets main memory.

**Tiles hold nothing of the schedule.** A task is one cycle of 16 steps, which starts by rebuilding the fluxes and judging every patch. So no format changed, old states continue, and levels always know of the new Δt and the
new rain. Carrying levels between tasks would need a fourth layer or a second set of rims. The price is a halo of 21 cells and not 17, and a first kick that doesn't know the last wait.

**Faces come first in a step, and depths after.** The other order finds a task's last fluxes before it knows for how long they will hold.

**Patches are judged again at every fourth step.** I had thought that levels must be frozen for a whole task, since judging a patch carries news across it at once. But four steps use up exactly one ring of patches, so
at the start of each phase every patch that is still needed is wholly right. Judging it then costs no halo, and nor does telling its neighbours for the next phase. That replaces the prototype's shorter tasks around surges. It needs
a time for each cell and not each patch, since a fast neighbour may bring one edge of a patch up to date.

**Each step is one row behind the last,** where the prototype has two. A step keeps the flows that it will replace for the row below. That halves the ring, to 1.3 MB for 256 columns.

**The prototype's predictor is unstable.** I made the step linear, as `bench/flood_stability.py` does, before writing any of it.

| the depth for the flux is taken ahead by | worst growth in a step, at a Courant number of 0.9 | at 1 |
| --- | --- | --- |
| the implicit rule, which also takes the slope ahead (the prototype) | 1.6% | 22% |
| the implicit rule, with the plain gain for the slope | none | 27% |
| the gain, fading with the flood's Courant number | none | 35% |
| the same, only where friction rules | none | 14 to 28% |
| fading with the waves' Courant number too | none | none |
| **the same, but waves count less where friction stops water within a cell** | none | none |

The fifth row was stable and wrong: waves on a film switched the prediction off just where it is needed, and a wave of runoff peaked 2.4% high. The last row passes that test's 0.5%. It also cut the errors of
most storms by two to five times, with as many updates.

**A patch with no haste is asleep,** by definition. So skipping dry ground can't change a bit.

**Calm, deep water waits again.** 0.5.0 forbade that, because ripples fed on the changes of level that they caused. Levels now slow down only every 16 steps, a kick covers half of each of the two waits beside it, and a ripple
is far under the 2% that would change a level. The tests of ripples and seiches pass.

**But one calm pond blew up,** in one of 180 fresh showers of `bench/flood_showers.py`, when all other checks had passed. It was three cells long and lay across two patches, and its section peaked 318% high. Waves in shallow water went
by the mean depth of a cell's four faces, which there is a quarter of the one face that is open. In 0.5.0 the deeper cell made that face due. Now it belongs to the shallower cell's patch, which may be a level slower. That is my reading, and I did not trace
the levels. Counting up to four times the mean in calm water brought the peak to 3.5%, for 7% more updates on storms. With that, the 180 showers have a median of 0.34%, five over 2%, and a worst of 3.8%. The rule was chosen on
one of them, and it came after the timings below.

**Hooks** are in one file, and a row of patches with none calls none. Sources and weirs still use scalar code.

## The first result

These are seconds of `run` alone, on a quiet machine of 32 vCPUs **with AVX2 only**: the median and range of three runs in turn, at the first commit that had the kernel whole. No quiet machine with AVX-512 was at hand.

| flood | 0.5.0 | patches | gain | processor seconds |
| --- | --- | --- | --- | --- |
| `short-county` | 13.6 (12.1-15.4) | 8.5 (7.8-10.1) | 1.6 | 391, 246 |
| Missoula | 1.9 (1.9-2.2) | 1.5 (1.5-2.1) | 1.3 | 58, 45 |
| `small-river` | 5.5 (5.5-5.9) | 5.1 (4.9-6.1) | 1.1 | 89, 97 |
| `radar` | 11.3 (11.2-11.8) | 5.9 (5.6-7.7) | 1.9 | 275, 173 |
| `tide` | 17.3 (17.0-18.3) | 15.9 (15.5-16.9) | 1.1 | 447, 437 |
| `members` | 13.4 (13.2-15.1) | 11.0 (10.2-11.4) | 1.2 | 381, 305 |

The new build also has the other changes since 0.5.0, and new shapes of blocks. On one busy vCPU with AVX-512, against the commit before, a storm on a million cells took 15.3 s for 25.1, Missoula 11.2 for 18.2, and
the small river 22.5 for 24.3. Those are single runs. **The aim was 3 times on storms and 2 on rivers, and that did not meet it.**

The number of updates is the prototype's: 900 for each cell of its kind of storm, against 950. The rest of its gain went to halos, to the copy, to judging again, to [the rule for ponds](bugs/solver/a-stream-made-its-pond-slosh.md) and to hooks.

On seed 77 of `bench/flood_accuracy.py`, the worst peak is 0.43% off where the old kernel's is 0.33%, and the worst depth RMSE is 0.07 mm against 0.10. Most peaks on soil and on rough ground are closer to short steps than before. Those on
paving, in rivers and in coarse cells are further, by up to 0.12 points, and speeds under soil and radar rain by up to 0.004 m/s. All are under half of each limit.

## A film that only just rises

The Python suite found what the solver's own tests and 180 showers had not. A burst that only just wets soaking ground peaked 630 times lower in short steps than in the usual ones. The prototype counts the depth over the film as at least 1 mm, so a
patch could wait while its water rose by 0.1 mm. But a face hardly moves in the wait in which it opens, and that was the whole burst. Rising water now counts as at least 0.01 mm, for 1.4% more updates on the storm and 2.5% on the river.

That flow also has a cusp where the rain stops, which the flux of a step's middle cuts off. I first left the prediction out for all water in the first wait after a change of rain. A wave of runoff then peaked
just over 0.5% high, and failed its test. Now only water that clings leaves it out.

## Which Courant numbers are checked

0.5.0 checked a cell's number for the basic step whenever one of its faces changed, and redid the batch if that passed 1. It never redid a wait: a cell whose water had quickened only took a faster level. The first kernel on patches was less strict in two ways.

- A cell at the edge of a slow patch was not checked when a faster neighbour changed its west or north face. It is now.
- A wait of two steps that starts at step 2, 6, 10 or 14 is not judged. It can't be: the outermost patch is half wrong by then, so its level could differ from its owner's, and the halo would have to double.

So every wait is now checked at its end. If water has crossed more than a cell in it, the batch is redone, which 0.5.0 never did. That found a real fault. Water at rest on a chute was given a long wait, and its top cell was
drained to nothing, where short steps leave 1.5 mm. With the check it has 1.3 mm.

I feared that some cell among millions would break a wait in every batch. But at the ends of 45,000 tasks of three floods the greatest such number was 0.55, and *county*, mirrored Missoula and `paving` redo no more steps than before. A wait's number for
waves is judged at its start, and is not checked again, since in a pit it goes by the faces' depths and not the cell's.

## Fresh showers

`bench/flood_showers.py` compares each build with its own short steps. None of these seeds had been used before.

| showers | build | median worst peak | over 1% | over 2% | worst |
| --- | --- | --- | --- | --- | --- |
| 240 from seed 20,000 | 0.5.0 | 0.47% | 58 | 31 | 73% |
| | patches | 0.36% | 40 | 8 | **7.1%** |
| 300 from seed 30,000 | 0.5.0 | 0.54% | 72 | 45 | 110% |
| | patches, with today's formulas | 0.33% | 27 | 10 | 3.2% |
| 100 from seed 40,000, on the script's own hills | 0.5.0 | 0.40% | 16 | 7 | 64% |
| | patches, likewise | 0.26% | 7 | 1 | 4.8% |

Much of that gain is [the rule for ponds](bugs/solver/a-stream-made-its-pond-slosh.md). The worst map of depths is over ten times closer than 0.5.0's. The worst map of speeds is closer in the first sweep, and further in the others: 0.040 m/s RMSE against 0.028, and 0.022 against 0.013.

### The short steps were not short

Two of the first 240 were past the script's limit of 5%, where 0.5.0 was within 1%. The fault was the reference's. Its steps were 0.02 s for each metre of a cell's side, but slow water waits for 16 of them. In cells of 31 m that is
10 s, which is as long as the usual waits. These are the two peaks, in m³/s.

| longest step, in seconds for each metre | the usual | 0.06 | 0.02 | 0.005 | 0.001 |
| --- | --- | --- | --- | --- | --- |
| seed 20,086 | 29.7 | 30.2 | **31.9** | 31.2 | 28.7 |
| the same with 0.5.0 | 30.6 | 30.6 | 30.7 | 30.2 | 30.3 |
| seed 20,126 | 0.295 | 0.294 | **0.278** | 0.290 | 0.291 |
| the same with 0.5.0 | 0.331 | 0.328 | 0.328 | 0.371 | 0.338 |

In the first, a pit fills and spills down a slope of 1 in 10, and the surge passes one face of the section in about 15 s. That face peaks at 32.0 m³/s with the usual steps, and at 33.5, 32.7, 31.1, 30.8 and 30.6 as they
shrink from 0.6 s to 0.008 s. So the kernel converges, but only once its waits are under a second. The second section crosses a pond that rings. There 0.05% more rain moves the old reference by 4%, and 0.5.0's by 10%.

The script's short steps are now ten times shorter. Against those, the two showers are 3.2% and under 2% off. The same 240 have a median of 0.41%, with 47 over 1% and 10 over 2%.
**Two others are now past 5%,** both in ponds that ring: seeds 20,175 and 20,231 are 5.5% and 5.9% off. On those 0.5.0 is 10.7% and 7.6% off its own short steps. The manual says 6%.

## What did not pay

Waits are set by the Courant number, and hardly by the rule of change. These are the updates saved, on the storm, on Missoula and on the small river.

| change | fewer updates | why it was dropped |
| --- | --- | --- |
| no rule of change at all | 4, 4, 11% | it guards fronts |
| waves count two thirds as much where friction rules | 5, 3, 0% | too little for a weaker guard |
| neighbours may be two levels slower | 6, 8, 1% | likewise |
| waits of up to 32 s | 0, 1, 0% | |
| a wait may have all of `alpha`, and not 0.95 of it | 4, 3, 6% | of 300 showers, 35 were over 1% off, against 27 |
| no rule for calm water | 7, 9, 0% | the pond above |
| calm water counts twice the mean depth, and not four times | 3, 3, 0% | too little for a fault that shows in one shower of 180 |
| waves count once, and not 1.5 times | 6, 11, 0% | levels would resonate |

Prefetching the next rows, dense slots for the replaced flows, and fewer calls of hooks went in together. On the busy machine they gained nothing that I could measure, and each is untested by itself.

I meant to skip those patches of the halo whose news can't reach the block. Judging again defeats that: any patch that is due at a phase's start can pass news on, and most are.
