# A program was shrunk in the queue

**Found by** a model testing the core. The cluster had given a script six nodes. It gave way to a high run, and one machine rebooted meanwhile. The script went on with four nodes for good, and one whose tiles follow `flow.nodes` failed.
The same happened when a pool came back from a notice, and one machine dialled a moment after the others.

**Cause.** The queue fitted every waiting run whose size it had chosen to the machines that were up. The manual allows that for a program only after `resume`.

**Fix.** A program that was sent back to the queue keeps the node count of its save. A resumed one is still fitted, also while it waits.

**What failed.** At first it kept its workers too. A model testing the fix replaced two machines of four cores by four of two, and a C program waited for ever. It now takes fewer workers if that makes it fit.

**Cost.** If the machine never returns, the program waits. `ps` says so, and names the `resume --nodes` that ends the wait.

**Tests.** `a_program_that_has_given_way_keeps_its_node_count_while_a_machine_is_down` and `a_program_that_has_given_way_takes_fewer_workers_to_keep_its_node_count`.
