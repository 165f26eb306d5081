# A bridge's span was rounded to whole cells

Found by a model testing whole flood studies through the command. In cells of 5 m, a span of 9.8 m passed 16 m³/s and one of 10.2 m passed 48. The law has 31.9 and 33.2. They now pass 32.0 and 33.2.

## Cause

A face was all bridge or all road. Over a breach it was worse: the gap moves by up to half a cell, and what moved out from under the bridge was open to the sky.

## Options

| option | against |
| --- | --- |
| scale the law on the faces that the line has | 9.8 m through one face of 5 m is 6.4 m²/s, and critical flow there is 4.8 |
| make the bridge a table of its road's levee | every check of weirs would apply to it, and kept states would see other weirs |
| **share the face at each end** | a face has two laws |

## Fix

A bridge has a share of each face, and may take some from the road. The kernel already split a face among a weir's steps, so the deck is one more part. Under the soffit such a face is a gap in a weir.
It takes nothing from a weir that turns off or meets another there, since that hole could lead behind a levee. Its own last face is then scaled instead. Over a gap that is open from the start, and no wider, it takes the gap's shares.
A bridge shorter than a cell now works.

Its reading includes what tops the road on a shared face. A bridge that ends on the terrain's banks is still as wide as the cells of its channel.

## Tests

`test_a_bridge_has_its_own_width_anywhere_on_the_grid` holds 60 bridges within 5% of the law, and `test_a_clear_span_that_is_narrower_than_a_cell_passes_what_a_gap_does` one more. All cases fail on 0.6.0.
