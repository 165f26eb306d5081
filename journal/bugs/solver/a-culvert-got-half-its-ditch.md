# A culvert got only the part of its ditch that was in one sub-grid cell

Found by a model testing whole flood studies through the command. The headwater was 3.00 m, for 1.80 on the pixels. It is now 1.68.

## Cause

A cell feeds a culvert with critical flow over its wet area, divided by its side. This one had half of the ditch's width, and the road took a quarter of its length. That left 2.25 m of 6, whose critical head is just 3.0 m.

## Fix

If an end's cell has too little open ground, the culvert is shared among the cells under an apron of its own width and one cell's length. Each share is then what its cell can feed, so the kernel is unchanged.
Lifting the kernel's limit would not do, since a step may take only 0.4 of a cell's water.

## Test

`test_a_culvert_draws_on_all_of_its_ditch`, at four places and two sizes. Two places fail on 0.6.0.
