# A slanting crest passed far more than critical flow

**Found by** a model testing the solver. A thin wall in the terrain was topped at 1.40 times critical flow at 45°. A dike in sub-grid cells had up to 1.83, where 0.6.1 had 1.37, and so a head of 0.47 m for 0.70.

**The cause.** Each face of the staircase passed critical flow, which gives up to √2. A face up a step also passed twice the depth over its sill.

**The fix** is [rule 2](../../crests-and-steps.md): a stair passes only the water over its sill, and critical flow for the length of line that it stands for.
The wall now has 1.01. The dike has from 0.94 at 8 pixels, which is a head 4% too high.

**The test** is `test_a_crest_passes_critical_flow_for_its_true_length`.
