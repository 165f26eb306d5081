# A drowned weir at a slant dammed a river

**Found by** a model testing the flood solver as a modeler would use it.

**How it showed.** A sill of 2 cm under 3.45 m of water raised a river by 0.18 m at 45° to the grid, and by 0.33 m at 70°. Square to it, it raised nothing.

**The cause.** Each face passes the law's flow for its share of the line, which is the cosine. A river along the grid crosses only one kind of face, so it had to
pass at its speed over that cosine, and paid the difference in head.

**The fix.** A face has the same share of the speed that is square to the line, so over a drowned crest the speed of approach is the face's own over that share. Water that
is not raised then keeps its speed, from any direction. The cap of critical flow gets room for that, which fades to nothing as the flow turns free. So a high levee
along a fast river spills as it did. The two sills raise the river by 3 and 6 mm.

Splitting each flux into parts along and across the line was the other option. It would have to force water backward through half of the faces, and a limit can't.

**The test** is `a_drowned_weir_at_a_slant_holds_a_river_back_no_more_than_a_square_one`, with crests of 0.02 to 2 m. It failed before. The cost is a division for each face of a weir.
