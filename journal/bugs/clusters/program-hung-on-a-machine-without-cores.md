# A program that hung on a machine without cores stalled a resume

**Found by** a model testing [the copier that stands in there](copy-on-a-machine-without-python.md). A save was only on such machines, and the program hung there before it reached the library, as it may on a missing mount. The resume waited for ever.

**Cause.** Only an exit made the agent turn to its copier. Nothing limits how long a program takes to start.

**Fix.** On a machine without cores, a process that has not come up after half of `--stall-timeout` counts as one that failed. Half, because the run may already be stalled for those copies. A program that is merely that slow
loses nothing but the names of missing tiles, and those only if no machine with cores is left. Machines with cores still wait for as long as a program takes.

**Test.** `a_save_that_is_only_on_machines_where_its_program_hangs_is_resumed`, which failed before.

A model testing that fix found that once one node had come up on such a machine, slower ones were killed again and again with no copier. Now any start that times out brings the copier in:
`a_save_that_is_only_on_machines_where_its_program_starts_just_once_is_resumed`.
