# A level feeds a chute too much or too little

[Two errors were found together](a-subgrid-outlet-at-a-slant-dammed-its-river.md#still-open-a-level-that-feeds-a-chute). They have different causes, and at a slant each hid a part of the other. The first trials for each failed. [The fix](#the-fix) came later.

A chute of 10 m with a head of 1.5 m should carry the critical flow, 31.3 m³/s. These are shares of that, in cells of 1 m.

| case | 0.6.1 | 0.7.0 | tried: the whole flow is limited | and held cells are filled |
| --- | --- | --- | --- | --- |
| plain, through nodata at 8° | 0.89 | 0.97 | 0.96 | 0.96 |
| the same at 30° | 0.99 | 1.14 | 1.06 | 1.06 |
| at 45° | 1.10 | 1.19 | 1.06 | 1.06 |
| at 118° | 1.00 | 1.20 | 1.04 | 1.04 |
| plain, on the raster's edge at 30° | 1.01 | 1.13 | 1.04 | 1.04 |
| the same at 45° | 1.26 | 1.37 | 1.19 | 1.19 |
| the same in cells of 4 pixels | 1.14 | 1.31 | 1.13 | 1.13 |
| 4 pixels along the grid, and nodata takes half of each held cell | 0.81 | 0.81 | 0.81 | 0.99 |
| the same, and it takes three quarters | 0.70 | 0.70 | 0.70 | 0.99 |
| through nodata at 45°, 2 pixels | 0.36 | 1.03 | 0.85 | 1.04 |
| at 250°, 4 pixels | 0.80 | 0.82 | 0.79 | 0.98 |
| at 160°, 8 pixels | 0.74 | 0.78 | 0.68 | 0.99 |
| at 41°, 8 pixels | | 0.82 | 0.64 | 1.08 |
| at 135°, 8 pixels | 0.07 | 0.07 | 0.07 | 1.07 |

On a true diagonal all held cells are cut alike, so their place matters. Moving the last case by up to 0.3 m gave 0.07 to 1.17.

## Too much: each face passes the critical flow

`limit_held` limits each face of a held cell by itself. The stairs of a diagonal are √2 times as long as the channel is wide, and so is a slanting cut along the raster's edge.

The trial, 87bfd1c2, multiplied `critical2` there, and in the GPU's `Beside::limit`, by u² / (u² + v²), where u is the face's pushed velocity and v is `across`. So it is the whole speed that can't pass the critical one, and slow water is not limited.
A tide on a clipped beach changed by 0.04 mm. The flood crate's 343 tests passed, with the GPU's twins, and so did the Python tests of levels and channels.
A fast current along a level, a real GPU, the speed and the other suites were not tested.

The price is that cut sub-grid cells lose the excess that made up for some of their lack. So the two errors should be fixed together.

19% remain on the edge at 45°. The likely reason is that the velocity across a face is the mean of four faces, two of which are the held cell's and hardly flow. `hold` also still pays only for the face's own velocity.
Next, try the crosswise velocity of the cell downstream alone.

## Too little: a sliver feeds what it can store

A held cell that nodata cuts has a small volume, and two rules of sub-grid faces go by the upwind volume:

- `Strips::flowing` takes the level halfway down the fall, unless the volume is more. `limit_held` then takes that depth for the reservoir's energy. A depth of 1.3 m for 1.5 m gives 0.81.
- A face takes at most `MOST_GIVEN` of the volume in a step, though the level refills the cell. With `alpha = 0.1`, 0.70 became 0.81 and 0.07 became 0.64, while 0.81 stayed.

### Filling the held cells worked, but broke continued runs

In `Band::means`, a held cell's valid pixels were repeated in place of its nodata. With that, 28 cases of seven angles and 1 to 8 pixels gave 0.93 to 1.08, and the Python tests of levels, channels and sub-grid cells passed.

But a cell's storage then depends on whether a level holds it, and a state keeps depths and a ledger. A run that continued a state of 0.6.1 failed with "the volumes don't balance". So did one that dropped its level.
None of those tests noticed.

### What to try next

Leave the storage alone. Give `Sill::passage` the volume that a held cell would have if it were filled, for those two rules and for the inertia.
Keep the true volume where a bank parts the cell from the outline, since `Sources::hold` would otherwise make water when the cell is overdrawn.
Test it on the diagonal, and with both of those continued runs.

## The fix

- **Too much.** A face out of a held cell now [pays for the water's whole speed](a-still-sea-drove-a-current.md). Its flux and the mean crosswise flux of the cell that it feeds are together at most critical.
  The trial's factor of velocities can't be used with that cell's true speed: the face's own velocity goes by the reservoir's depth, so it is only two thirds of the water's, and the face would shut itself.
- **Too little.** The storage is left alone. A face out of a held cell takes the whole depth of its strips, and any share of the cell's volume, unless a bank parts that cell from the outline. The level refills it in the same step.

| case | 0.7.0 | now |
| --- | --- | --- |
| plain, through nodata at 8°, 30°, 45° and 118° | 0.97, 1.14, 1.19, 1.20 | 0.99, 0.98, 0.98, 0.98 |
| plain, on the raster's edge at 30° and 45° | 1.13, 1.37 | 0.97, 0.99 |
| the same at 45°, in cells of 4 pixels | 1.31 | 1.01 |
| 4 pixels along the grid, and nodata takes three quarters | 0.70 | 1.01 |
| at 250° with 4 pixels, and at 160° with 8 | 0.82, 0.78 | 0.97, 0.95 |
| at 41° and 135°, 8 pixels | 0.82, 0.07 | 0.91, 0.93 |

No case has over 1.01. The rows on the edge were solved on a chute of their own, whose floor is flat up to the level's far end. What is left at 8 pixels is not traced.

## Tests

The two that end in `feeds_a_chute_its_critical_flow`, which were known issues, and `a_chute_that_is_fed_at_a_slant` for the GPU. `test_known_issue_a_level_in_cells_of_8_pixels_feeds_a_diagonal_chute_too_little` has what is left.
