# Undeclared zeros passed unseen, and a coast of cliffs was refused

Superseded by [stated-zeros-and-slopes](../../stated-zeros-and-slopes.md).

**Found by** a model testing the README's limits. A gap with a winding rim of 3 m was a sea, and so was one beyond the 4 million cells that were searched. Reading the code showed a third: zeros round a narrow valley.

**Cause.** A step counted as high only from 5 m, whatever the size of a cell, and beaches did not count. The search was a sample. The count of rough faces was never raised.

**Fix.** A step is also high if it is steeper than 1 in 4. Cliffs are a coast if a fifth of the rim is beach. The search is now part of the check of all cells, so the nodes share it on a large terrain. The refusal names the terrain's new key `zeros`, which needs no copy of the files.

Of 40 random fractal clips, none was refused before and 36 are now. Of 120 such coasts and archipelagos, none is refused.

A model testing the fix had test beds refused once they were turned off the grid. Ground is now rough only where it is no plane.

**Cost.** Under rain, a terrain of over 16 million cells with no nodata value is read once more, unless it has `zeros`.

**What can't be told.** On cells of 30 m, a gap with a winding rim of 3 m has the very same numbers as a dune coast in a satellite's terrain, which must run. That stays a known issue. So does a clip that keeps two corners of the grid and a long beach. A steep island looks like a clip, and needs the key.

**A last attempt** refused every rough rim that is mostly a step, whatever its shape. That refuses the gap, but also all three coasts that the tests want solved, which 0.6.0 solved. It was taken out.

**Test.** Those in `test_flood_ground.py`, from `test_a_coast_of_cliffs_and_a_beach_is_no_clip` on.
