# A house behind a wall got the river's level

**Found by** a model testing options, catalogues and coasts. A house 5 m behind a wall that held had 1.46 m over its floor. A gauge there was dry.

**Cause.** "Its cell", "beside" and "nearest" all ignored weirs.

**Fix.** A place takes a cell on its own side, by the gauges' rule. From there, no step crosses a weir's face. See [the decision](../../receptors-by-steps.md).

**Cost.** A point on a weir's line has no answer.

**Test.** `test_houses_keep_to_their_own_side_of_a_wall`, in plain and sub-grid cells.
