# Weirs, crests and steps at a slant

This goes on from [faces that reach to a wall](walls-and-banks.md). A model built the rules as a prototype on 0.7.0, and another read and finished them. Percentages are of Manning's depth.

## The problem

Only the faces that *end on* a staircase knew its line. Weirs had no line, and the staircase's own faces, the *stairs*, were plain ones. Models testing the solver found six wrong answers from that. Each has [its own page](bugs/solver/README.md).

## The rules, and what each gains

| rule | case | before | after |
| --- | --- | --- | --- |
| 1. A weir is a wall on both sides. Faces reach to its fitted line, up to its crest | concrete, a chute and sub-grid cells between weirs | 69%, 96%, 67% | 1%, 2%, 1% |
| 2. A stair passes only the water over its sill, and critical flow for its true length. Upwards it had passed twice that depth | a thin wall, in times critical flow | 1.40 | 1.02, or 1.07 by the depth alone |
| | a sub-grid dike, and a thin sub-grid wall | 1.83, 1.72 | 0.95 to 0.99, 0.99 |
| | a two-stage channel | 31% | 7% |
| 3. A slower, shallower face gives its speed only to its own share of the water. A drowned weir brakes nothing | that channel, and its chute, with rule 2 | 31%, 63% | 1%, 5% |
| | steep banks, and the concrete trapezoid | 16%, 4.5% | 3 to 4%, 1% |
| | a drowned training wall | 97% | 7%, and 3% in half the cell |
| 4. A cell's speed counts the faces that reach, by their widths. Snapshots skip shut faces | the least speed at a wall, as a share of the truth | 5 to 72% | 81 to 100% |
| 5. A wide face has only the inertia that the step needs | a bore of 2.54 m | 3.27 m | 2.96 m |

## What failed

- Stairs that pass over shut faces made jets of 27 m/s in random towns. So did shares by flux and not by depth (31 m/s), and letting all of a weir's neighbours reach (24 m/s).
  No known answer showed any of those. So [random towns](../python/tests/test_flood_towns.py) are now among the checks. They soon found [two older jets](bugs/solver/jets-in-slits-and-behind-steps.md).
- A first form of rule 3, without rule 2, left the two-stage channel 23% too deep.
- These rules alone made [the false current at a level](bugs/solver/a-still-sea-drove-a-current.md) worse, since stairs had been braking it. So both went in together.

## The prototype's checks and cost

Eight rough lakes stayed exactly still. Six floods with slanting and breached weirs had the same bits in three sizes of block, and kept their volume to 1e-8.
Merewether took 6% more processor time, Malpasset none, and rain on Missoula 4%. Random towns took 12% more. Those are development builds on a busy machine.

## What is left

- Sub-grid cells lack rule 3, and their two-stage channel had 7%.
- A crest with no line, such as a ragged one, keeps its staircase.
- A weir's line is fitted to its faces, as a wall's is. At exactly two cells in one those leave its place in doubt by a fifth of a cell, and `bench/flood_slants.py` gives up to 6% either way for ten cells.
