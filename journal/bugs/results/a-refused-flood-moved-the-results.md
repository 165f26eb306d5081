# A refused flood moved the results aside

Found by a model testing flood studies. A continued flood with a moved gauge exited with 2, and `--out` had only a failed report.

**Cause.** Some checks need digests of the rasters, which the nodes compute. So they come after the run has begun.

**Fix.** When a built-in program ends with code 2, the folder gets its results back. Making those checks first would have the command read every raster of a cluster's flood once more, alone.
A user's program that exits with 2 still leaves a failed report, since it may have done anything by then. So does a flood in a folder that had no results in place.

**Tests.** `so_does_a_flood_that_only_its_nodes_refuse`.
