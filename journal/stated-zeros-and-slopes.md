# What a raster can't say is stated: zeros, and an outlet's slope

This replaces the rules of [zeros round a clip](bugs/inputs/zeros-round-a-clip-were-a-sea.md), [zeros that were not looked at](bugs/inputs/zeros-that-were-not-looked-at.md)
and [rough ground at an outlet](bugs/solver/rough-ground-misled-an-outlet.md).

## Zeros

A terrain with no nodata value may have 0 for a sea, or for a gap. Three releases tried to tell the two by the rim: steps, beaches, corners, straightness and roughness, in twelve counters.
Each version refused a true coast or flooded a gap. The last one solved a low, winding gap as a sea, and no rule of shape can do better, since the same raster can be either.

| option | outcome |
| --- | --- |
| More tests of shape | The two cases have the same bytes |
| Refuse every 0 | Rounded heights near sea level have thousands, and so has the first column of any ramp |
| Label the patches, and refuse a large one | It needs labels across the nodes' pieces, and a contour in whole metres is one long patch |
| Count the cells that have no ground near their height beside them | Chosen. The count is a sum over pieces |

A cell counts if it touches two more of its kind, and no other height within 1 m. So the inside of any patch counts, and so does a seam one cell wide through land at 3 m.
A contour doesn't, nor do scattered cells. From 32 such cells, the scenario must give `zeros`. The same holds for 255, whose key is `cells_of_255`.

That let a seam or a small hole pass in land under 1 m. So a height within 1 m now has to lead there: it is within 0.15 m, or is a stored 1, or the ground beyond it goes on at least half as steeply.

Two rules of value stay, since even one such cell is a pit that swallows water: no other height comes within 5 m of 0 or 50 m of 255, or the cell is at the foot of a cliff.

The price is that a true sea of zeros, and a test bed on a floor of zeros, now need one line. A terrain that is all zeros needs none. `zeros.rs` is deleted.

## The slope at an outlet

The slope that sets an outlet's depth lies beyond the terrain. Below bumps of 1 m, a measured slope left a river 14 cm off.

The plain rule is to require `slope` at every outlet. It would refuse every ramp and flume, whose slope is exact, and the usual set-ups of Merewether and of the Clark Fork at Missoula.
I first guessed that some measure of roughness would part those two from the bad valleys. None does:

| floor | greatest stray from a line, over its last 24 cells | slope |
| --- | --- | --- |
| a generated valley | 0.00 m | 0.002 |
| Merewether, east, in cells of 1 to 4 m | 0.05 to 0.27 m | 0.016 to 0.019 |
| the bad valleys | 0.48 to 0.55 m | 0.004 |
| the Clark Fork, in cells of 31 to 124 m | 1.9 to 2.1 m | 0.001 to 0.002 |

So the burden is turned round. An outlet needs `slope`, unless one of three things shows that it can do without:

- Its floor is an even ramp: three quarters of it are within 0.1 m of their median line. The other quarter lets an embankment or a scour hole pass.
- It falls by 1 in 100 or more, so the river leaves at about its critical depth even if the true slope is half that.
- It is remote, as below, and the floor's nearer half agrees with the whole within a factor of two.

This also holds where a river leaves by `edges = "free"`, which was never asked before. Rain alone is never asked.

These are 40 valleys for each height of the bumps. The error is the greatest difference in depth from the same flood with the true slope.

| bumps | asked, before | worst error, before | asked, now | worst error, now |
| --- | --- | --- | --- | --- |
| 0.1 m | 0 | 1.6 cm | 0 | 1.6 cm |
| 0.2 m | 0 | 3.2 cm | 12 | 3.2 cm |
| 0.3 m | 0 | 4.6 cm | 34 | 4.2 cm |
| 0.5 m | 0 | 7.5 cm | 40 | none |
| 1 m | 9 | 13.7 cm | 40 | none |

The third exception was at first a fall of 20 m from the inflow. That was a guess at "the outlet bends only the last of the river", and a waterfall fooled it: of 40 short valleys with bumps of 1 m below a fall of 25 m,
only nine were asked. Eleven of the others were over 3 cm off, and the worst by 14 cm in 1.6 m.

| option | outcome |
| --- | --- |
| Ask every uneven river | It refuses the usual set-up of the Clark Fork, whose bed is rougher than any of the bad valleys, and nearly every real river that 0.6.1 solved |
| Ask if a gauge or a section is within the outlet's backwater | That set-up has a section there. But a section gives a discharge, which the slope doesn't change |
| Ask unless the river falls by ten times its depth | A waterfall fools that too |
| **Ask unless the backwater is at most a tenth of the river, and reaches no gauge** | Chosen |

The backwater is 0.7 times the normal depth over the slope, after Samuels. In the short valleys it is 180 to 400 m of 600, so all are asked. On the Clark Fork it is 470 to 1,710 m of 22 km, in cells of 31 to 247 m.
I first chose a twentieth, which refused that river in its finest cells.
This is what a modeller does with a boundary whose law is not known: put it far from all that matters.

Within that length the depth still depends on ground beyond the raster, of which there is no evidence. [The best possible fit](bugs/solver/rough-ground-misled-an-outlet.md) was 2.5% off in a third of the valleys.
So a note gives the length, and the manual lists it as a limit. On a river of 6 km, halving or doubling the true slope moves no depth above that length by 3 cm.
