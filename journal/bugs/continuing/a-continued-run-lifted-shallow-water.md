# A continued run lifted shallow water onto new ground

Found by a model testing whole flood studies through the command. With `arrival_depth_m = 0.3`, ground was raised by 4 m under 0.28 m of water, and the water went up with it.

## Cause and fix

The check took the maps' threshold for "under water". It now takes 5 cm, or that threshold if it is less. It can't be 0, since rain leaves a film everywhere, and no ground could change after a storm.

## Test

`test_ground_may_not_change_under_water_that_the_maps_do_not_count`, which fails on 0.6.0.
