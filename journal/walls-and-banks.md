# Faces reach to the true line of a wall or a bank

This supersedes "The walls" in [a narrow channel at a slant](channels-at-a-slant.md). [A later page](bends-and-tips.md) mends what this one leaves open in bends and among sub-grid cells.

## The problem

That page measured a rough river, and found it 13% too deep. A smooth channel has less friction to hide the stairs: one of concrete, ten cells wide, was **107%** too deep
between walls and **59%** between sloping banks. `bench/flood_slants.py` gives all the figures of the solver here, in percent of Manning's depth. Each is the worst of its angles.

**The cause.** Along a staircase, the faces of a cell don't add up for a uniform current. So the water has to change its speed at each stair, and an upwind scheme loses energy wherever it does.

## The rule

At each height, a contour is a staircase with a true line. Lengthen or shorten each face that ends on the staircase until it meets the line, and a uniform current along that line balances in every cell.
A face's area is the integral of that length from its sill up to the water. A wall is the case in which all heights have one line. So one rule covers walls, drowned walls, blurred walls and banks.
No cell changes its area, the stencil stays, and a true corner gets no line, so an opening keeps its loss. [The crate's README](../crates/flood/README.md#walls-and-banks) has the formulas.

| ten cells across | 0.6.1 | now |
| --- | --- | --- |
| walls: a river, concrete, a chute at a Froude number of 1.5 | 11.5, 107, 101 | 0.2, 1.0, 0.9 |
| walls that are blurred over two cells: concrete | 94 | 2.9 |
| a trapezoid: concrete, a chute | 59, 64 | 4.4, 4.0 |
| a parabola: concrete, a chute | 41, about 45 | 4.2, 9.1 |

Those channels are 600 cells long. The tests' have 200, and a blurred wall is up to 7% too deep in them, probably by the cross waves from their inflow.

## Walls

A C++ copy of the scheme tried this first, for sheer steps alone.

| in that copy | before | with the rule |
| --- | --- | --- |
| three cells across; overtopped walls | 29%; 8% | 0.1%; 4.7% |
| Ritter's dam break at 0°, 20° and 43°, cm RMSE | 4.3, 9.5, 8.3 | 4.3, 4.8, 6.3 |
| Stoker's | 8.9, 19.4, 18.4 | 8.9, 12.5, 16.2 |
| velocity heads lost at a slanted opening | 0.68 to 0.80 | 0.70 to 0.78 |
| energy gained at a Courant number of 1 | none | none |

In the crate, a surge's greatest speed then depended on the step by 2.9%. A cell's speed is its discharge over its depth, and a wide face inflates that. So beside such faces it is now at most their velocity, and the Courant check counts their width. I made both changes at once, and the test passed.

## Banks

These failed on the concrete trapezoid, which is 52% too deep in that copy:

| attempt | too deep |
| --- | --- |
| second order | 45% |
| advection along the diagonal, with the mean depth. It also takes an opening's loss from 0.37 to 0.26 heads | 31% |
| faces that reach to the shoreline alone | 8% without the limits of depth and critical flow, and 112% with the first |
| sub-grid cells of 2 and 4 pixels, in the crate | 42% and 34% |

The second row suggested that the upwind scheme's mixing across the stream was the cause. It is not. If all of a section has one speed, a trapezoid is only about 7% too deep.
The rest is the stairs, at every height and not only at the shore. Each row below adds to the one before:

| change | trapezoid | blurred wall |
| --- | --- | --- |
| none | 52% | 84% |
| lengths from lines at two heights, with the usual flowing depth of up to twice that over the sill | 41% | |
| only the water over the sill flows, as the areas assume | 16% | 18% |
| a face's momentum is in its own area, and not in its two cells | 7.2% | 6.1% |
| friction goes by the mean of its two cells' depths | 2.7% | 3.4% |

With one line for each corner and not two, the third row was 21% and 32%. A plane through the corner's four cells, with no line at all, gave 19% for the trapezoid, but it can't tell a bank from noise.
The last row is partly a compensation: it gives back what the mixing costs. The deeper cell's depth gave 2.1%, and −1.2% with the fourth row.

**Where it applies.** At first any straight bank of 1 in 8 with a floor counted. That took Malpasset's canyon, whose marks went from 3.40 to 3.55 m, and searching Missoula's mountains added about 40% to its time.
The error goes as the lesser of a cell's rise and the depth, over g·n²·Δx. So a bank now counts only where that is over 15, for a depth of up to 2 m. I chose those two numbers knowing that they leave Malpasset's canyon out. Under them, a river is up to about 8% too deep.
Gentle hills in cells of 15 m still passed for banks, and moved a shower's peak, so the floor must also be within 25 m.

## Terrains in whole metres

Beside 0.6.1, Missoula's greatest depths had moved by 2.4 mm RMSE, and by over 5 cm in 248 cells. I first suspected the longer steps, but `alpha = 0.2` moved either build by only 0.2 mm, and left the gap as it was.
That terrain is in whole metres, and a terrace of 1 m on a plain meets the rule for a wall. With its heights times 0.49 the builds are 0.13 mm apart, and with 0.51 they are 1.0 mm apart.

To see which is nearer the truth, I smoothed that terrain, and rounded it again. These are single runs:

| greatest depths | RMSE, mm | cells over 5 cm |
| --- | --- | --- |
| 0.6.1 against now, on the smooth terrain | 0.08 | 0 |
| the same on the rounded one | 5.0 | 1,262 |
| 0.6.1 on the rounded one, against 0.6.1 on the smooth one | 68.5 | 55,341 |
| now on the rounded one, against that | 68.0 | 55,115 |

So the rounding's own error is fourteen times the rule's, and the rule doesn't add to it. It stays. The search for those walls may be why Missoula is 5% slower than with 0.6.1, but that was not profiled.

## Bends

A model that did not write the rule ran a channel of ten cells between walls through three quarters of a circle. These are the percentages by which it is too deep near its head, where its depth has not quite settled:

| radius, in cells | 20 | 40 | 80 | 160 |
| --- | --- | --- | --- | --- |
| concrete, at a Froude number of 0.67: 0.6.1 and now | 28, 22 | now 21 | 48, 22 | 58, 11 |
| n = 0.035, at 0.58: likewise | | 18, 8 | 19, 7 | |

So **a bend is a known issue**, and not only a tight one. The likely cause is that a straight line fits only a short piece of an arc. A fitted arc is untried, and so are smaller cells.

## Sub-grid cells

They were 61% too deep between walls, though their strips have nearly the right areas. The same rule on the pixels, in a second C++ copy, at 2 and 4 pixels:

| change | walls: concrete, a chute | trapezoid: concrete, a chute |
| --- | --- | --- |
| none | 50, 47 | 31, 54 |
| shut faces are passed over, momentum is in a face's area, and critical flow goes by the water's whole speed | 57, 40 | 17, 20 |
| and the pixels' faces reach to the line | 13, 25 | 8, 16 |
| **and friction goes by the mean depth** | 13, 25 | 0.6, 2.7 |
| and a cell may hand on more than it holds | 5, 14 | 0.8, 2.7 |

Critical flow by a face's own speed only where the one behind is shut left the trapezoid's chute at 29%.
The last row is not built, since such a cell could go under zero. A cell with one wet pixel should pass more in a step than it holds.

| in the crate, at 2 and 4 pixels | 0.6.1 | now |
| --- | --- | --- |
| walls: concrete | 61, 45 | 0.5, 6.9 |
| walls: a chute | 62, 49 | 11.5, 27 |
| a trapezoid: concrete | 42, 34 | 14, 12 |
| a trapezoid: a chute | 53, 50 | 23, 21 |

So **this stays a known issue**, as do walls that are thinner than a cell, which the rule leaves alone. The banks do worse than in the copy, and much as they did there under the limit of critical flow.
The crate keeps that limit where the level falls as over a crest, so that an embankment stays a weir. My guess, untested, is that a thin face chokes and then looks like a crest.

## Where the walls are kept

A dense layer of the ground tile would cost every flood memory, and could not follow a breach. So each process finds a block's walls in its first step there, and again when a breach nearby has ended. Searching at each of its 200 stairs made a sub-grid test ten times as slow.
That task can return an error. An earlier form used the ground after all breaches, which let a later breach change the past.

## What it costs

These are CPU seconds of a development build on one core of a loaded machine. Merewether ran three times in turn, and the others once.

| | before | now | steps, with those redone | RMSE from the marks |
| --- | --- | --- | --- | --- |
| Merewether | 9.0 to 9.5 | 12.9 to 14.6 | 10,064 and 12,579 | 0.155 and 0.150 m |
| Malpasset | 19.7 | 18.9 | 9,336 and 9,335 | 3.400 and 3.415 m |
| rain on Missoula's mountains | 21.5 | 20.9 | 4,651 and the same | |

So a town of turned houses takes about 40% longer. Over half of that is more steps, since the Courant check counts a wide face's whole flow. A cap on that flow where it doesn't run along the wall might win those back, and is untried.
Malpasset's change is at the mark under the dam, which was 7.8 m too high and is 7.9. The surge there runs near the terrain's closed outline, which counts as a wall.

## What 0.7.0's fixes cost together

These are release builds of c6fac59d and of all the fixes, on 32 idle cores with no option set, three runs each in turn. The first three floods are generated ones of over 130,000 steps. Nothing was profiled, so the walls' own share is not known.

| flood | wall seconds, before | after | CPU seconds, before | after |
| --- | --- | --- | --- | --- |
| a town | 35.0, 33.0, 34.3 | 42.0, 44.7, 45.1 | 1,061, 999, 1,042 | 1,269, 1,334, 1,343 |
| a lowland | 27.8, 29.3, 26.4 | 29.2, 30.4, 31.1 | 807, 835, 770 | 848, 874, 896 |
| an ensemble | 13.8, 13.6, 12.5 | 12.6, 12.8, 14.7 | 335, 344, 326 | 330, 331, 371 |
| Merewether | 1.81, 1.79, 1.72 | 2.61, 2.63, 2.78 | 44, 43, 42 | 59, 60, 63 |

The town has the same steps and 6% more updates, so each update costs more. Merewether has 18% more steps, and redoes 816 in place of 64. The release build went from 226 to 412 s, measured once.
