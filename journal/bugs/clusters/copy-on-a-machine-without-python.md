# A copy on a machine without cores blocked every resume

**Found by** a model testing a cluster as its operator. A repair put a stopped run's copy on a voter with `--cores 0` and no Python. Each resume started the program there to hand the copy back, and failed the run
at the third exit. 0.4.0 has it too.

**Fix.** On such a machine an exit is the machine's fault, so the node moves and restores from its other copy. Running the agent's own copier there would also serve a last copy, but only the program can
name missing tiles, which is the other reason to start it there.

A model testing that fix drained the machines with cores in turn, and both copies ended on machines without. A repair now takes those last: `a_repair_puts_copies_on_machines_without_cores_last`. With all the others
drained at once it has no choice, and no resume could then reach the save.

**The second fix.** If the program fails on such a machine before any node has come up, its agent starts the copier for that run from then on. Always using the copier there would have lost the tiles' names when no machine with
cores is left. My first version had the copier exit when it was asked for names. The search for the missing part then sent the node back to that folder until the run failed with the wrong exit code. Now the copier
answers, and the node moves once to learn the names.

**Test.** `a_node_whose_program_does_not_start_on_a_machine_without_cores_moves`, which failed before, as did `a_save_that_is_only_on_machines_that_can_not_start_its_program_is_resumed`.
`tiles_that_are_missing_on_machines_that_can_not_start_the_program_are_named` failed with the first version.
