# Kernels ran after `ll_close`

**Found by** a model testing the C client. `code = ll_close(flow); free(table);` gave other sums on nodes than alone, with exit code 0.

**Cause.** A node's flow ends only when its program exits, so that a second flow is noticed. `ll_close` just put the flow aside, while pure kernels went on
running on the workers.

**Fix.** Closing has two halves. `ll_close` ends the list and waits for all of the node's tasks. Only the delivery of the results waits for the exit, and
that runs none of the program's code: a recipe in C runs at its declaration. The test is `test_no_kernel_runs_after_the_flow_is_closed`.
