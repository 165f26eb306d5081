# A gap in a thin wall was many times as wide in sub-grid cells

Found by a model testing the solver. A gate of 4 m in a wall of one pixel passed up to 37 m³/s in cells of 4 pixels, and 74 in cells of 8. Critical flow is 19.3. It went by where the wall lay in its cell.

## Causes

1. Beside a wall, a strip may take a slanting way, so that slanting channels keep their width. Several strips took theirs through one gap.
2. A strip heeded the ground only as far as its cell's middle. A wall beyond that, but before the lowest pixel, belonged to neither face.
3. A gap joins both sides of its own cell. So a neighbour on the other side of the wall could use it again, by the face between them. That happens at any slant, and wherever noise puts two cells' lowest pixels on different sides.

## Options

This is the flow over critical flow, at all places of the wall in cells of 4 and 8 pixels. The gaps are 4 m wide along the grid, and 8 m at a slant.

| rule | 0° | 0°, 0.2 m of noise | 20° | 45° |
| --- | --- | --- | --- | --- |
| on the pixels | 1.06 | 0.94 to 1.00 | 1.05 | 1.01 to 1.09 |
| before | 0.95 to 1.97 | 0.92 to 2.04 | 0.96 to 2.03 | 1.15 to 2.69 |
| a strip is as high as any wall across its line | 0.95 to 1.00 | 0.92 to 1.98 | 0.96 to 1.59 | 1.12 to 1.88 |
| **and the faces along a straight wall share its gap** | 0.95 to 1.00 | 0.92 to 0.98 | 0.98 to 1.04 | 0.82 to 1.04 |
| the second rule alone, with a gap's cell on the side of its middle | | 0.92 to 0.98 | 0.96 to 1.04 | 0.96 to 1.09 |

The first rule mends causes 1 and 2 for a wall of any shape. The second fits a line to the wall's pixels, and gives each face of its staircase the open part of that line that is abreast of it. It never opens a face that the passes shut, since a weir that closes a gap is tied to those.

The last row is better at 45°, but no better at 30°, where it has 0.88 for 0.89. And a face that finds no straight wall, as beside a house, would disagree with its neighbour about a cell's side, which opens the gap twice. I left it.

I did not build a greatest flow through each pair of cells. Two faces would each be given the whole of a gap that they share, and a count of pixel paths narrows every slanting channel.

The first rule at first also applied to the strips that a face gets from behind a thin bank. A channel between thin walls at 30° went from 7% too deep to 13, and an older test caught that.

## What remains

- At a slant, a gap passes up to 18% too little. The worst places have a cell of which the wall leaves only a tip, whose other faces probably choke it. `test_known_issue_a_slanting_gap_in_a_thin_subgrid_wall_is_within_5_percent`.
- A wall that bends or joins something within 16 pixels of its gap, or whose flanks are gentle, has only the first rule. So it can still pass up to twice too much.
- A level was refused as dammed at one place of a gap of 7 m at 45°. 0.7.0 does that too. I did not trace it.

## Cost

Rows of cells that have a wall read 16 more pixels around them, once. A notch now remakes the tables that far around it, and so does one just beyond a block's tile.

At four pixels, Merewether's agreement with its pixels went from 0.9586 to 0.9585, and Missoula's from 0.919 to 0.920. The machine was too busy to show a change of time.

## Tests

`python/tests/test_flood_subgrid_gaps.py`, and `gaps_in_thin_walls_have_the_same_bits_however_the_flood_is_cut`.
