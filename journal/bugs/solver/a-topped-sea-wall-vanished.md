# A sea wall in a level's sub-grid cells vanished when it was topped

Found by a model testing whole flood studies through the command. A surge 0.1 m over the wall let in 205,000 m³, for 914 on the pixels. It now lets in 906.

## Cause

The cell has the polder's water, since its lowest pixel is there. A level that topped the sill of its outer face set the whole cell to the sea's level.

## Fix

Where that sill is over 0.1 m above the cell's bed, a step moves no more than critical flow over the face's strips, either way. In deep water the limit is far off.
Refusing was the other option, but rough ground has a pit behind some pixel on nearly every shore.

## Test

`test_a_sea_wall_in_a_levels_own_cells_is_topped_as_a_weir`, at 4 and 8 pixels. Both fail on 0.6.0. No test has water that leaves over the wall.
