# A second flow deleted the earlier results

Found by a model testing the command. Under `run --sequential`, a program ran a spin-up and then failed in its second flow. The last complete run's results were gone, and the spin-up's were in `ledgerline-previous/`.

**Cause.** Each flow begins by setting aside what is in place. If that is complete, it deletes the older results, as after a command that was killed at its very end.

**Fix.** A flow that finds results in a folder that its command holds knows that they are the same command's. It first moves the older ones to a hidden folder. They are deleted when the command is complete, and otherwise
come back when it fails, or at the next command after a kill. Refusing a second flow, as nodes do, would have broken programs that work under 0.4.0.

**Test.** `earlier_results_outlast_a_sequential_run_that_fails_after_its_first_flows` failed before.

**What is left.** A program that runs alone has no command, so each of its flows is a complete run.
