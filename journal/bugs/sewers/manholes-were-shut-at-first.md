# Manholes were shut for the first cycle

Found by a model testing the sewers. With 1 m³/s from time 0, one reached 75 m under a street at 11 m.

**Cause.** A node first saw its street after the first steps.

**Fix.** A task shows every node its street before the first step. In a continued run, a node that last saw the same level and area is left alone, so its bits are those of one longer run. New and moved ones see theirs afresh.

**Cost.** One task for each block.

**Tests.** `a_manhole_is_open_from_the_first_step`.
