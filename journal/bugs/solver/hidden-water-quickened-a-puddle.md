# Hidden water gave a puddle 34 m/s

Found while tracing fast cells on steep steps. In sub-grid cells, lone pixels had speeds that the shortest steps gave too, and a run on the pixels did not.

## Cause and fix

A map puts a cell's whole discharge on the pixels that its water is seen to reach. [Beside a thin wall that is right](the-speed-beside-a-thin-wall-was-too-low.md). But rough pixels can hide nearly all of a cell's water, and what was left then got any speed.
Hidden water now raises a speed or a hazard only as far as the greatest in the eight cells around. Along a wall those have the same, so nothing changes there.

| greatest speed in `bench/flood_shores.py`'s terraces, m/s | seed 8 | 13 | 18 | 23 | 33 | 38 |
| --- | --- | --- | --- | --- | --- | --- |
| on the pixels | 11.9 | 6.1 | 5.9 | 7.9 | 4.3 | 3.0 |
| before | 24.6 | 4.0 | 33.9 | 13.2 | 3.7 | 4.6 |
| now | 16.4 | 3.1 | 7.4 | 5.7 | 3.7 | 2.1 |

## Test

`test_water_that_rough_pixels_hide_gives_a_puddle_no_speed`.
