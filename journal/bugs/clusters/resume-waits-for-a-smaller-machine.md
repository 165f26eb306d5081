# A resumed run waited for ever for a machine with slightly more memory

**Found by** a model that read the notes for admitted faults, and shown by another. It took a run with `--nodes` given, and a machine that was replaced by a smaller one.

**Cause.** A given node count kept the whole size, also the memory that the cluster had chosen for each node.

**Fix.** If the run fits no longer, memory that the user did not give is chosen again. The test is
`a_run_with_given_nodes_goes_on_once_a_machine_is_replaced_by_one_with_less_memory`.
