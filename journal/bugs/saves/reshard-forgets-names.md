# After a reshard, a stop could leave out a tile's name

**Found by** the simulator, in one of 30,000 seeds with `--focus layouts`. A run went from four nodes to one, lost both copies of that save, and named 29 of its 30 tiles.

**Cause.** Before it writes a save, a node reports the values of `flow.read` that lead to its tiles' names. A reshard wrote its save without that. Its nodes are all
as far as the furthest of the old ones, so they can have tiles that no old node had reached.

**Fix.** A reshard reports them too. The tile that was left out had no saved work, so nothing was lost but its name.

**Test.** Only the simulator's check of each missing save, which that seed failed. No story pins it.
