# Buried bridges and weirs were accepted in sub-grid cells

Found by a model testing whole flood studies through the command. A bridge whose deck was in the lidar became a dam, and a spillway passed nothing.

## Cause and fix

The checks read the cells' beds, which are their lowest pixels. They now lay the line on the pixels. The cells' sills would not do, since every cell of a narrow channel has a bank.
A weir that only repeats the height of a bank under it was accepted and harmless, so that has 0.1 m of slack.

## Test

`test_structures_that_the_pixels_bury_are_refused`, at 2, 4 and 8 pixels. All fail on 0.6.0.
