# `rm` beside `resume` wiped a live run

**Found by** a model testing the registry, and by one that checked a cluster's record of requests. Both commands gave 0, the run's saves went from every
disk, and it held its cores for ever. About one race in ten hit.

**Cause.** The leader checked that the run had ended, proposed its removal, and then told all machines to delete it, whether or not that edit had applied.
A resumption that was committed in between made the registry ignore it.

**Fix.** One function, `deletion::close`, tells machines what to keep, and it reads that from the committed registry under the lock. `rm` looks again after its
commit, and refuses if the run is still there. What follows a commit is done even if the client hangs up.

The race has no test of its own in the project, since nothing outside the leader can order the two commits. The finder's script made 228 tries, and one of the
two commands was refused in each. The tests in `standing/deletion.rs` cover the same function.
