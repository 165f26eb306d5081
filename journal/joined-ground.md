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

At first any culvert settled the doubt, so a shut gate or a pipe above the level let a polder fill unasked. Now only one that is open at time 0 does.
A flap is the hard case. A basin that starts level with the sea behind a sluice is an ordinary set-up, and a polder that should start dry may have the very same inputs. At first both were filled, with a note.

| option | outcome |
| --- | --- |
| Ask behind every flap | It refuses the usual test of a tidal sluice, which 0.6.1 solves rightly |
| Start the polder at the lowest ebb, as if it had drained | It changes that test's answer unasked, and still floods a pumped polder |
| **Ask unless the scenario itself shows that the ground is never dry** | Chosen |

Water behind a flap can't fall below the lowest level outside, unless a pump lifts it. So ground that lies wholly under the lowest ebb, with no pump, is wet in any state that the scenario can reach.
It is filled only if the sea also falls below the first level, since a flap that never opens joins nothing. A steady sea, a surge from the lowest tide, land above the ebb and a pump are all asked.

What is left is a polder whose pumps the scenario leaves out, with all its wetted land under the lowest ebb. Its inputs are those of the sluice's test, so no rule can part them. The note stays for it, and the manual lists it.

With `"joined"`, only culverts that are open from the sea's side let water in.

One node reads the whole terrain for this. `initial_fills = "all"` skips that.

These are CPU seconds of a flood of 1 s on a coast, three runs each on a loaded machine. Only 0.6.1 was a release build.

| cells | 0.6.1 | `"all"` | with the scan | its memory, more than `"all"` |
| --- | --- | --- | --- | --- |
| 13 million | 1.4 to 2.1 | 1.4 to 2.1 | 1.8 to 2.2 | 4 MB |
| 52 million | 4.5 to 5.4 | 8.2 to 9.3 | 8.8 to 9.9 | 2 MB |

## Thin walls shut a level's way

A sub-grid cell has the water of its lowest pixel's side. So a raised channel between thin walls is shut wherever the land behind them has all of its cells. That was refused only on an inflow's way downhill.

A prototype looked after the run for water that stood 0.5 m over pixels that were never wet. It found the known case and nothing in eight others, and peak levels gave it false alarms. But it refuses a flood only after it has been paid for, and misses one that has drained.

A level can be judged before the run. Its pool is found twice: in the cells at its peak, and on the pixels half a metre under that. If the pixels' pool has four cells' worth that no wet cell touches, the flood is refused.
Only the squares that the water reaches are read. Of 36 seas on Merewether's streets and Missoula's valley, at 2, 4 and 8 pixels, none was refused.

The pixels' pool at first ignored weirs, and so refused a channel that a levee keeps dry. It now stops at them.

First water and spills have no level that is known beforehand, so `dams.rs` does look after the run, in one task for each block. It takes the peaks, so it sees a flood that has drained.
The prototype's false alarms are avoided by one more condition: dry ground doesn't count if any cell's water stood at an *open* way into it. That water was still on its way, or a weir held it.
The rest is dammed if it has four cells' worth of pixels. That alone missed all five channels of half a cell, so ground that is over four cells long counts too.
None of 147 floods on Merewether, Malpasset and Missoula was failed, at 2, 4 and 8 pixels. Of those, 132 were heaps of water at random places.

It doesn't replace the two checks before the run. They cost no flood, and they also find a dam that has water on both sides, which this one does not look for.

## A notch ran through a cross bank

A breach cuts straight away from its line until the ground is down to its floor. Where another bank left the levee at a slant, that way ran along its top and came out behind it.

Nothing shows where one bank ends. But the low ground shows what the banks part. Around each end of a gap, `compartments.rs` labels the pixels under four heights, since the other bank may be the lower one.
The gap *faces* the nearest piece on each side of each of its faces. A cell that would open any other piece is left standing.

The first plan was to refuse such a gap. But sparing those cells gives the flood that was meant, so a gap is refused only if its own cells would have to stay. A gap that spans the cross bank's end faces both sides, and opens both.

I tried 150 random junctions, with a gap that ends within 4 m of a cross bank at 23° to 60°, in cells of 1 to 4 pixels. Both versions refuse 63 of them, whose gaps can't fall to their floors.
Of the rest, 16 flooded the land behind the cross bank before. Now one more is refused, and one gets 4 mm there, perhaps as a splash over a bank that is only 0.7 m above the sea.

A state of 0.6.1 could not be continued if its notch had cut such a bank. It is now treated as those of 0.6.0 are: the bank stands again, and each cell keeps its water.
The two fixtures are from a build of 0.6.1 that wrote the scheme's number as 10. That byte and its checksum were set by hand.

## Hidden bays and overlapping lines

A bay was checked only if some of its shore faced the level's edge. That condition is deleted. And a line took faces up to two cells away, even from a line that ran right over them, so the lines that a refusal printed for
two bays on a narrow inlet were refused in turn. A face right under one line is now no other's. A line that has no other faces still overlaps.
