# A copy on a machine without cores blocked every resume

**Found by** a model testing a cluster as its operator. A repair put a stopped run's copy on a voter with `--cores 0` and no Python. Each resume started the program there to hand the copy back, and failed the run
at the third exit. 0.4.0 has it too.

**Fix.** On such a machine an exit is the machine's fault, so the node moves and restores from its other copy. Running the agent's own copier there would also serve a last copy, but only the program can
name missing tiles, which is the other reason to start it there. A repair leaves a copy on a machine with cores unless two of the holders have none.

**Test.** `a_node_whose_program_does_not_start_on_a_machine_without_cores_moves`, which failed before.
