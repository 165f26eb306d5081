# The speed beside a thin wall contradicted the hazard

Found by a model following up a review of the code. In sub-grid cells a pixel had 0.19 m/s for about 1, so its hazard was 5.8 times its depth times its speed. The greatest ratio is now 0.88.

## Cause and fix

A cell's speed is its discharge over all the water that it stores, which includes that behind a wall. The map multiplied it by the water before the wall alone. It now uses what the cell stores.

## Test

`test_the_speed_beside_a_thin_wall_agrees_with_the_hazard`, which fails on 0.6.0.
