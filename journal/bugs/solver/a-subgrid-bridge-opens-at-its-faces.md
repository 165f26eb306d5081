# A sub-grid bridge had the opening of its faces

Partly superseded by [a bridge as one step](../../bridges-as-steps.md).

Found by a model testing floods. A road 6 m wide lay inside one column of 8 m cells. Spans of 4 and 20 m in it passed 31% more than on the pixels, and one of 3 m nearly three times as much.

The opening went by the strips of the faces, which may be half a cell from the bridge's line. Those count [the ground on the way](../../flood-subgrid.md), but the lowest is always open. In a valley at a slant they err the other way, and the water above a low bridge stood 0.12 m too high.

I tried the pixels beside each face instead. That cured the valley, but the road's foot is low ground, so the span of 4 m passed 35 m³/s for 9.6. I took it out again.

## Fix

The pixels under the line itself give the opening's area, and the faces' strips are scaled to add up to it. So the strips still say where the water passes, and still follow a notch. A bridge that weirs give its width is left alone.

At first a span of 4 m then passed 29% too little. A line is tied to its banks at corners of cells, and the faces of those ties took much of the area, though they lie along the current. Each face now has its width along the drawn line.
A model testing that found half of the flow at a line near its road's edge, where faces in front of the road took their share. Only faces abreast of the opening count now.

| 234 fresh bridges in cells of 4 and 8 pixels, against the pixels | over 10% off | over 20% | the most |
| --- | --- | --- | --- |
| before | 27 | 10 | 2.59 times |
| now | 14 | 4 | 1.43 times |

I solved six of the worst again with a soffit above the water. Five were as far off or further, so what is left is the sub-grid channel's own error.

A slanting span of 3 m in cells of 4 m, with its line near its road's edge, still passes 0.6 to 1.26 times its law. In a tester's sweep of 106, three such spans were about 30% low that had been within 8%.

The test is `test_a_bridge_in_a_road_that_is_narrower_than_a_cell_has_the_opening_under_its_line`.
