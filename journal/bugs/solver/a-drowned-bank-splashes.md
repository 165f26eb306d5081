# A drowned bank that goes at once splashes

**Found by** a model testing breaches.

**How it shows.** A bank under 2 m of still water is breached at once, and the greatest level is 1.4 m above the lake. It is 0.7 m if the water stands on both sides, just under the crest.

**The cause.** Water keeps its depth as the ground falls, so the bank leaves a hollow, which collapses. That is the equations' answer, and no error of the steps: `alpha = 0.3` gives the
same, and so does a run that starts with that hollow and has no weir. 0.4.0 had no splash, because it [cut the notch at time 0](../solver/breach-cut-its-bank-at-time-0.md).

The ground's volume has to come from somewhere, so a fix must make water or take time. Both were tried.

| try | the splash | a dam break of 44,400 m³, which peaks at 411 m³/s after 27 s |
| --- | --- | --- |
| cells over 10 cm deep keep their level as the ground falls | none if the crest is drowned, and 0.5 m if it is dry | makes 1,150 m³ of water, or 3,800 m³ if it is gradual |
| a fall of 10 s | 0.5 m | |
| of 30 s | 0.2 m | |
| of 60 s | 0.09 m | peaks 15% lower and 40 s later |

Either spoils the common case for the rare one. Filling the notch only up to the lower of the two sides' levels would not, but a block's task sees neither foot of a wide bank. It was not built.

## A fall that eases out is no way round it

The guess was that the splash comes from the abrupt end of a steady fall, so that a fall which is quick at first and then slow would serve both cases. What stood of
the bank shrank by a factor of e in K times the time that a wave takes to cross it (3 s for the drowned bank, 5 s for the dam).

| K | 0 | 0.5 | 1 | 1.5 | 2 | 3 |
| --- | --- | --- | --- | --- | --- | --- |
| splash in m, 2 m over the crest | 1.38 | 0.64 | 0.36 | 0.21 | 0.12 | 0.05 |
| the same in cells of 2 m | 2.48 | 1.04 | 0.50 | 0.29 | 0.19 | 0.11 |
| water just under the crest | 0.69 | 0.49 | 0.36 | 0.29 | 0.24 | 0.17 |
| a dam break's peak in m³/s | 416 | 416 | 409 | 389 | 365 | 315 |

No K serves both, so the pace has to depend on the water.

## When it splashes

With 3.9 m of water on one side, and a breach at once, the splash above that level depends on the other side's share of that depth. Three widths and cell sizes gave:

| share | 0 to 0.33 | 0.5 | 0.66 | 0.8 | 1 |
| --- | --- | --- | --- | --- | --- |
| splash in m | 0 | 0 to 0.07 | 0.23 to 0.33 | 0.5 to 0.85 | 0.7 to 1.2 |

In six drowned cases a steady fall of 30 crossings left 0.05 to 0.15 m.

## The rule

If the water on the shallower side is over half as deep as on the other when a breach begins, its bank takes at least 30 crossings to fall, and the results say so. The
thin crest goes as it is told. No water is made, and a dam break keeps every bit.

The first version judged by the first water, and refused with the duration to write. That missed every bank that a river or a tide drowns, which no test before the run can
foresee. Guessing from the scenario (first water on one side means a dam) would have been wrong for a reservoir that an inflow fills.

So the solver looks. A batch already ends as a breach begins. For a quick breach of a bank it now waits there until that batch is found sound, and every node reads the depths
at the bank's two feet. Earlier tasks don't depend on the answer, and a redo never goes back past a sound batch with other steps, so the bits are the same on any nodes. It costs one
wait for each such breach. A kept state lists the breaches that were slowed, as a continued run could not tell: after a dam break both sides are deep too.

The first feet were the ends of slopes square to the line. Inside a sharp corner such a slope crosses the other arm, so both feet were in the river, and the tests of corners
caught it. They are now the ends of the notch's own slopes.

**The tests** are in `python/tests/test_flood_breaches.py`, from `test_a_drowned_bank_that_is_breached_quickly_makes_no_splash` on.
