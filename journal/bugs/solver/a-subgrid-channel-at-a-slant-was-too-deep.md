# A sub-grid channel at a slant was too deep

Found by a model following up a review of the code. A channel of 22 pixels between solid banks, in cells of 8, was 21% too deep at 30° and 37% at 45°.

## Cause

A strip is as high as the ground in line with it between the cells' centres, [which cured rough rivers](../../flood-subgrid.md). Beside a slanting wall that line runs into the wall, and shuts strips that are wide open.

## Options

The floods have their agreement with the pixels, and the error of the first section's peak.

| rule | 30°, 45° | Merewether at 8 pixels | Malpasset at 8 | Missoula at 4 | Missoula at 8 |
| --- | --- | --- | --- | --- | --- |
| the ground in line | +21, +37% | 0.912 | 0.952, +1% | 0.927, +2% | 0.881, +1% |
| the pass alone | +4, +2% | 0.895 | 0.927, +9% | 0.913, +9% | 0.845, +17% |
| the lowest of that line and both diagonals | +9, +11% | 0.908 | 0.945, +2% | 0.918, +7% | 0.874, +9% |
| **diagonals only past a rise of half a pixel's width** | +9, +11% | 0.908 | 0.952, +1% | 0.927, +2% | 0.881, +1% |

A wall guides the water, and a bump holds it back. Banks that are lower than half a pixel's width gain nothing.

## Test

`test_a_channel_at_a_slant_has_mannings_depth`. On 0.6.0 it fails at 37°, which I had not tried before, and at 45°.

Thin walls with lower land behind them [had another cause](thin-walls-narrowed-a-subgrid-channel.md).
