# Many edits took quadratic time, and each member laid them again

**Found by** a model testing options, catalogues and coasts. 6,000 culverts and 6,000 edits took 0.5 s each, and 30 s together. 300 members that shared 2,000 edits took 25 s and 1,043 MiB, for 1.2 s and 92 MiB without them.

**Cause.** Each small read of the terrain visited every edit. Each member had its own copy of their polygons.

**Fix.** An index finds the edits near a window. Members with the same edits share them, and all share each drawn shape. The first case takes 1.0 s, and the second 91 MiB.

**Cost.** The second still takes 16 s on a loaded machine, since each member parses the layer's tables again.

**Test.** Speed has benchmarks and no tests. `edits.rs` in the tests of `flood-io` holds the order of edits.
