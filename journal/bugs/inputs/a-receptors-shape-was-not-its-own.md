# A narrow polygon was dry, and a road past the terrain wet

**Found by** a model testing options, catalogues and coasts. A terrace of 8 by 160 m across a flood had 0.00 m over its floor for 0.70. A road 140 m from any water got the river's level. One warehouse on cells of 0.5 m took 35 s.

**Cause.** A polygon had only its corners and the centres inside it. Points off the grid were moved onto its edge. Each cell of a roof searched by itself.

**Fix.** Lines and outlines take each cell that they pass through, and are clipped. One sweep finds the nearest open ground for all cells, so the warehouse takes under 1 s. See [the decision](../../receptors-by-steps.md).

**Cost.** None.

**Test.** `test_random_shapes_get_the_levels_of_a_plain_recomputation`.
