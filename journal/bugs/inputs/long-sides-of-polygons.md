# A polygon's long side was converted only at its ends

**Found by** a model testing the input formats. A side of 1° along a parallel was over 100 m off.

**Cause.** A side that is straight in one system bends in another.

**Fix.** vector/bending.rs halves a side until it is within a tenth of a cell, with more slack far from the terrain. A model testing that had a polygon across the 180th meridian turned inside out, so a side whose middle lands far off stays straight. Lines are left as they are, since their points carry crests and their pieces are short.

**Test.** `test_a_long_side_in_degrees_bends_on_the_terrain`.
