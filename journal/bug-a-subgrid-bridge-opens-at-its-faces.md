# A sub-grid bridge has the opening of its faces

Found by a model testing floods, and still open. A road 6 m wide lay inside one column of 8 m cells. Spans of 4 and 20 m in it passed 31% more than on the pixels, and one of 3 m nearly three times as much.

The opening goes by the strips of the faces, which may be half a cell from the bridge's line. Those count [the ground on the way](flood-subgrid.md), but the lowest is always open. In a valley at a slant they err the other way, and the water above a low bridge stood 0.12 m too high.

I tried the pixels beside each face instead. That cured the valley, but the road's foot is low ground, so the span of 4 m passed 35 m³/s for 9.6. I took it out again.
A cure needs the pixels under the line itself, shared among the faces without counting a road's part twice, and following any notch. That was not built.

The test is `test_known_issue_a_bridge_in_a_road_that_is_narrower_than_a_subgrid_cell_passes_too_much`.
