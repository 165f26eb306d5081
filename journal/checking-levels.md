# Trying to break the levels

The kernel of dfc0180 lets slow cells take 2, 4 or 8 steps at once. This is what a search for its wrong answers found. Errors
are against 6420355 at `alpha = 0.3`.

## Storms

`bench/flood_accuracy.py` was run with seeds 7141 and 90210: 17 kinds of flood, on cells of 1 to 100 m, and some real terrains.
Depths, speeds, outflow and the peaks' times hold in all of them. The peaks' heights miss 1% under infiltration, under
radar rain and on part of Missoula, by up to 2.3%, where 6420355's own default errs by up to 0.5%. The error is of first
order in the wait, and no shorter wait is cheap. [The cure came later](mid-wait-flux.md), with the cause of the pit's sloshing below.

| change | sections' peaks, %: Horton, Green-Ampt, constant, radar | more updates |
| --- | --- | --- |
| none | 2.3, 1.3, 1.4, 1.6 | |
| a third of the change in depth that a wait allows | 2.2, 1.2, 1.4, 1.5 | 5% |
| the water's speed counts 3 times, for 5/3 | 2.1, 0.85, 1.2, 1.2 | 10 to 15% |
| waits of at most 10 s, for 20 | 1.7, 0.44, 1.1, 0.88 | 55 to 95% |
| at most 5 s | 1.1, 0.32, 0.71, 0.32 | 200 to 290% |

## Ripples that grew

Still lakes, seiches, 15 dam breaks, weirs and heavy infiltration all held, with a deep well setting a short step. Rain on
a lake 3 m deep did not: noise grew to 5 cm in every cell. The rain and the shore were suspected first, and both were
innocent. In a walled lake with neither, random ripples of 2 mm died, and those of 2 cm grew to 12.

A face's kick covers the k steps that it has waited, where leapfrog wants the mean of those and the next k′. So a change of
level adds energy in proportion to u·a·(k − k′). Deep cells took a faster level while their net flux was large. They quickened
as |u| rose and slowed as it fell, and gained both times. The surface's bend is in phase with a, so a rule by that loses
both times. These are RMSEs of the greatest depths, in mm, with the rule applied at every step:

| deep cells go by | ripples of 2 cm | rain on a lake | a bore on 0.3 of its depth | on 0.02 |
| --- | --- | --- | --- | --- |
| net flux | 110 | 55 | 0.52 | 0.38 |
| their signal alone | 3.3 | 0.71 | 4.9 | 1.9 |
| bend | 4.8 | 0.67 | 1.3 | 7.5 |
| 3 × bend | 4.3 | 0.68 | 0.51 | 0.41 |
| the larger of that and net flux | 3.1 | 0.67 | 0.37 | 0.46 |

The noise had cost work too: the rained-on lake took 30% fewer updates without it. The bend reads neighbours' depths, which
wait for cells farther off, so at every step it would reach past the halo. In the end calm, deep water was kept from waiting at all: see
[local steps](local-steps.md).

Pools on the shore rang by 7 to 9 cm for another reason. They were shallow enough to count as ruled by friction, but friction
that goes as u² doesn't damp still water. Deep water's margin of 1.5, given to their waves too, took a lake's error from 1.8 to 0.03 mm,
for up to 3% more updates in storms.

One cause was not found. A pit of 2 x 2 cells, 70 m deep, into which films fall 10 m, sloshes by 0.5 m. In 6420355 it has a
false current of 0.3 m/s instead.

## An outflow that rose by 3.5%

On a generated valley (seed 5, 512 x 1,024 cells of 30 m) the east edge let out 208,800 m³, where 6420355 gave 201,600. The kernel was
not the cause. The outlet's valley now [ends 5 m above its floor](flood-mouths.md), and it used to end at 2 m if there was no inflow. With 2 m
the new build gives 201,500. Beside that river is a floodplain 3 m up, whose bed rises outward, and which was a wall.

The same terrain was cut at 20 places, and each piece compared with one that goes on for 60 cells. In the last ten columns the
greatest depths are 148 mm off under either rule, and the outflow is 0.7% greater on average. So the rule is no more and no
less exact. It stays, because it doesn't depend on the inflows.
