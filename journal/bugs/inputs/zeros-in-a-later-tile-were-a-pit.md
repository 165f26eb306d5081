# Undeclared zeros in a later tile were a pit

**Found by** a model testing the clients. A polder's first tile declared nodata, and its second was filled with 0 and declared none. Of 200 mm of rain, 88 stayed on the polder.

**Cause.** The terrain was searched for fillers only if the tile that speaks for all declared no gaps.

**Fix.** It is searched if any tile declares none. So it is under a VRT whose marker only some tiles have, since `gdalbuildvrt` copies it from those. The command finds that out once, and the nodes read its answer.

**Cost.** The command opens each tile's header once more.

**Wrong guess.** At first the zeros of all tiles counted, and a model testing the fix was refused for the sea of a tile that declares its gaps. Such a tile's zeros now count as ground.

**Test.** `a_tiles_undeclared_zeros_are_refused_though_the_first_tile_declares_its_gaps`.
