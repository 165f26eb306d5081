# A copy on a machine without cores blocked every resume

**Found by** a model testing a cluster as its operator. A repair put a stopped run's copy on a voter with `--cores 0` and no Python. Each resume started the program there to hand the copy back, and failed the run
at the third exit. 0.4.0 has it too.

**Fix.** On such a machine an exit is the machine's fault, so the node moves and restores from its other copy. Running the agent's own copier there would also serve a last copy, but only the program can
name missing tiles, which is the other reason to start it there.

A model testing that fix drained the machines with cores in turn, and both copies ended on machines without. A repair now takes those last: `a_repair_puts_copies_on_machines_without_cores_last`. With all the others
drained at once it has no choice. What is left to try is the agent's copier there whenever a machine with cores is up.

**Test.** `a_node_whose_program_does_not_start_on_a_machine_without_cores_moves`, which failed before.
