# A reshard adopted the work of a node that had made another call

**Found by** a model testing the core. In a script with a race, one node passed another argument once. A save committed before the nodes next compared
hashes, and the run then failed, as it should. Resumed on another node count, it completed with that node's value, and `verify` passed it.

**Cause.** A restarted node checks its own part's hash. A reshard checked only that of the part with the newest task, on the grounds that all walks are equal.

**Fix.** The reshard's walk stops at every part's cut, and must meet each one's hash. The test is `a_reshard_finds_any_part_that_was_cut_from_another_walk`.
It costs at most one more stop for each old node.
