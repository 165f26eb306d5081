# A river that left at a slant was drawn down

**Found by** a model testing the flood solver as a modeler would use it.

**How it showed.** A uniform river 1.80 m deep crossed a free edge 30° from square. It was 1.12 m deep at the edge, and 1.70 m at 300 m from it. Few real rivers
leave square to the raster.

**The cause.** Each open face fitted its slope along its own row. A row that crosses a slanting valley runs down one bank, tens of times as steeply as the river,
so the water fell out there at its critical speed.

**The fix.** The level at which a cross-section holds a given area does not change when the section shifts sideways. That level, over 48 sections inward, gives the
valley's fall, and the shift of their middles gives its angle. Every face of a slanting outlet takes the slope whose uniform flow has the river's speed across the
edge. The same river is 1.73 m deep at the edge, and 1.78 m at 300 m. A valley that is square to its edge keeps the old rule.

| option, set aside without being built | why not |
| --- | --- |
| the lowest cell of each section | In a V it jumps by a bank's slope times half a cell, which is more than the river falls in 16 cells |
| regressing the slope inward on the slope along the edge | It needs the two to cancel to 1%, and a plane bank gives no answer |
| the slope across the whole terrain | It is wrong for a river that turns. It still counts where the sections are too uneven to show a fall |

**What is left.** Only valleys with a bank on each side are traced. At first only the terrain's lowest was, and [now all are](walls-and-openings-in-the-wrong-places.md).

**The test** is `a_river_that_leaves_at_a_slant_is_as_deep_as_where_the_terrain_goes_on`, with two shapes of channel at 5° to 45°. It failed before, even at 5°.
**The cost** is one read of 96 by 2,049 cells for each outlet.
