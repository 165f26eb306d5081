# A resized run stalled with one machine down

**Who found it.** A model that checked its record of requests under random faults.

**How it showed.** A run with `--copies 3` gave way, and one of three machines died. The queue restarted it with two nodes for three. It ran no task, held the cores, and failed.

**Cause.** Another node count takes a new save, and a save needs all its machines. The queue chose counts without regard to that.

**Fix.** `Machines::count_to_keep` is the one rule. While too few machines are up for a save, a saved run that the cluster sized keeps its save's count, with fewer workers if it must.
If even that doesn't fit, it waits in the queue. A run that loses a machine in the middle of the change goes back to the queue, and to its old count.
We thought of letting the coordinator fall back by itself, but the agents and the queue take the count from the run's options.

A count that the user gives with `resume --nodes` is not changed. Such a run still waits for `--stall-timeout`, and its error names the count that would work.

**Test.** `a_saved_run_keeps_its_node_count_while_too_few_machines_are_up_for_another`.
