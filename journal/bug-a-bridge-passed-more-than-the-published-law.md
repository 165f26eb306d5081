# A bridge passed more than the published law

Found by a model checking the laws against their sources. Over a low tailwater, openings of 20% to 100% of a channel's width passed 0.55 to 0.62 times A·√(2g·(E − Z/2)). The published coefficient is 0.5, so the water upstream was too low.

| law | source | published | ours |
| --- | --- | --- | --- |
| sluice | Texas Department of Transportation, Hydraulic Design Manual, chapter 9, "Pressure Flow Method" | 0.5 | 0.6, now 0.5 |
| drowned orifice | the same, and Austroads' Waterway Design as the TUFLOW forum quotes it | 0.8 | 0.8 |
| deck | HEC-RAS Hydraulic Reference Manual, "Weir Flow Coefficient" | 1.44 for a typical deck, and 1.66 for a road | 1.705 |

I could read only excerpts, and found no worked case or measurement in them. So this checks the laws, and no real bridge.

## Cause and fix

The bridge had [a gate's coefficient](bridges-and-gates.md). It now has its own. The deck keeps the law of every other crest, and the crate's README gives the difference.

The manuals jump to the drowned law once the tailwater touches the soffit. I first blended the coefficient from 0.5 to 0.8 by the tailwater. But the cell below a narrow span is too deep, since its jet has no speed, and one span's discharge then varied by 14% with its angle to the grid.
So the lesser of the two laws still counts. With a tailwater just over the soffit and a great fall, that passes less than the manuals do, and the water upstream is too high.

The greater head showed a second fault. In sub-grid cells, the opening began at strips that count [the ground on the way](flood-subgrid.md), so a low bridge at a slant stood 0.18 m too high. It now begins at the pixels under it.
`culverts_weirs_and_bridges_hold_back_what_they_do_on_the_pixels` fails without that.

## Tests

`a_free_opening_is_a_sluice_and_the_deck_adds_a_weir` and `test_a_bridge_has_its_own_width_anywhere_on_the_grid` have the published coefficient, and their old tolerances.
