# A plain array was upside down on a terrain that starts in the south

Found by a model testing the Python package. A map that was fed back as `initial_depth` put a pond on the hilltop.

## Cause and fix

A plain array took the transform of a terrain that was a `Raster`, but the solver's north-up one if the terrain was a file.
Reading it north-up always would silently flip the arrays of those who made them from the terrain's own. Both readings are natural, so it is refused, and the message asks for a `Raster`. The same goes for columns that start in the east.

## Test

`test_a_plain_array_beside_a_flipped_terrain_is_refused`, which fails on 0.6.0.
