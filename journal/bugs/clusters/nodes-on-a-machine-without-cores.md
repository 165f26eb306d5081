# Nodes ran on a machine with `--cores 0`

Found by a model testing the operator's tools, and by one that checked clients' records. After a loss, a login host got a node and ran the user's program.

The coordinator knew only each machine's free room, which is 0 for a busy machine too. Now it is told which have no cores, and chooses none
of them. A repair still may, since it only copies files. A resumed run visits such a folder if it must, and leaves it as it would a draining machine.

That was too strict at first. With every working machine cut off, a fault test found the stall without its tiles' names, which only the program knows. So
such a machine is the last resort after all, for a process that walks the list and runs no task.

Test: `a_machine_without_cores_runs_no_task_but_holds_copies_while_no_other_can`, and a check at each start in the simulator. With two working
machines and one without cores, a run makes no save while one of the two is down.
