# A resume on a cluster mixed two versions of a file

**Found by** a model testing resumes. The total was 5,997, where the two versions give 3,000 and 6,000.

**Cause.** Only `run` watched what a program reads.

**Fix.** Agents use the same watch, and report the files before anything outlives a node. The record keeps their hashes, so they reach a store too. A resumed run that reads another version fails before it can seal a save. `resume --output` vouches for a file. That is kept in the package, and applied to the record whenever the run starts, since a repair of the save may replace a stopped run's record.

**Cost.** A new report, request field and edit. A run that reads such files asks its leader before it seals a save. A file that differs between machines is taken for their own, so that a local cache fails no run. A change during a run is still missed.

**Test.** `test_a_resume_on_a_cluster_sees_an_undeclared_file`. It replaces one that wanted the new total, which only throwing the save away could give.
