# What is joined to what: first levels, thin walls and notches

Three wrong floods had one cause. A rule looked at single cells, where the question was which low ground hangs together.

## A first level filled a polder

`initial_level_m = 0.2`, with a tide on the west edge, put 1.7 m of water behind a dike that was never topped. The key did what its manual said, and nothing was printed.

| option | outcome |
| --- | --- |
| A note | Nobody reads it before the map |
| Fill only what is joined, unasked | It silently empties the lakes and reservoirs of scenarios that work today |
| Refuse, and let `initial_fills` say `"joined"` or `"all"` | Chosen |

No process may hold the whole grid. So `pools.rs` reads squares of 256 cells, keeps only the runs of wet cells along rows, and joins those by union and find. Its memory goes by the length of the shores.
The task that finds the edges does this, and every node gets the runs that stay dry. I did not turn the result into a raster of depths, since a level is taken over the bed as the solver rounds it, and so starts flat.

Weirs count as they stand at time 0, and sub-grid cells are joined by their sills. A hollow of under 16 cells and under a hectare is no polder: every rough shore has those. Only cells over 5 cm deep count for that.

A culvert settles the doubt even if it has a flap, since a polder that starts level with the sea behind a sluice is an ordinary set-up. With `"joined"`, only culverts that are open from the sea's side let water in.

One node reads the whole terrain for this. `initial_fills = "all"` skips that.

## Thin walls shut a level's way

A sub-grid cell has the water of its lowest pixel's side. So a raised channel between thin walls is shut wherever the land behind them has all of its cells. That was refused only on an inflow's way downhill.

A prototype looked after the run for water that stood 0.5 m over pixels that were never wet. It found the known case and nothing in eight others, and peak levels gave it false alarms. But it refuses a flood only after it has been paid for, and misses one that has drained.

A level can be judged before the run. Its pool is found twice: in the cells at its peak, and on the pixels half a metre under that. If the pixels' pool has four cells' worth that no wet cell touches, the flood is refused.
Only the squares that the water reaches are read. Of 36 seas on Merewether's streets and Missoula's valley, at 2, 4 and 8 pixels, none was refused.

First water has no level that holds along its way, so it is still not checked. That stays a known issue.

## A notch ran through a cross bank

A breach cuts straight away from its line until the ground is down to its floor. Where another bank left the levee at a slant, that way ran along its top and came out behind it.

Nothing shows where one bank ends. But the low ground shows what the banks part. Around each end of a gap, `compartments.rs` labels the pixels under four heights, since the other bank may be the lower one.
The gap *faces* the nearest piece on each side of each of its faces. A cell that would open any other piece is left standing.

The first plan was to refuse such a gap. But sparing those cells gives the flood that was meant, so a gap is refused only if its own cells would have to stay. A gap that spans the cross bank's end faces both sides, and opens both.

I tried 150 random junctions, with a gap that ends within 4 m of a cross bank at 23° to 60°, in cells of 1 to 4 pixels. Both versions refuse 63 of them, whose gaps can't fall to their floors.
Of the rest, 16 flooded the land behind the cross bank before. Now one more is refused, and one gets 4 mm there, perhaps as a splash over a bank that is only 0.7 m above the sea.

## Hidden bays and overlapping lines

A bay was checked only if some of its shore faced the level's edge. That condition is deleted. And a line took faces up to two cells away, even from a line that ran right over them, so the lines that a refusal printed for
two bays on a narrow inlet were refused in turn. A face right under one line is now no other's. A line that has no other faces still overlaps.
