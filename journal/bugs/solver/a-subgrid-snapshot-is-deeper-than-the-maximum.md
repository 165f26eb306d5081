# A sub-grid snapshot is deeper than the greatest depth

Found by a model testing whole flood studies through the command. In a dam break of 30 m, snapshots were up to 1.83 m deeper than `max_depth.tif`.

## Cause

A map tilts each cell's surface by its neighbours'. The greatest depths take the slope between peaks of different times. At the pixels that show it, the snapshot was 0.05 to 0.6 m deeper than on the pixels, and the maximum 0.1 to 2.9 m shallower.

## What failed

| attempt | outcome |
| --- | --- |
| no tilt in any map | No pixel is deeper in a snapshot. But every map gets worse: Merewether's agreement falls from 0.961 to 0.949 at 4 pixels, and from 0.912 to 0.894 at 8, and the error of depth grows in all three benchmarks |
| cap a snapshot by the map of the peaks so far | 1.91 m remain of 1.91. That map itself falls as later peaks change its tilt |

No way of drawing the peaks can cure it. A map that keeps each cell's volume lowers one pixel whenever it raises another, so only a flat one rises everywhere with the levels.

## Fix

Each block keeps the greatest depth that its pixels have had in a snapshot. The maps of the maxima take that in, and the depths at the end. A kept state has it too, so a continued run has the bits of a whole one.

More snapshots can so raise `max_depth.tif`, but only to depths that the run had. Between them it can still miss a wave's tilt, and the manual gives that size. A record of the pixels at every step is the cost that sub-grid cells are there to avoid.

It costs 4 bytes a pixel in memory and in saves, for floods with snapshots, and one more map to draw at the end.

## Test

`test_no_map_of_depths_is_deeper_than_the_greatest`.
