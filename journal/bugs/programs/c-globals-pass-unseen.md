# A global that one C kernel leaves for another passes unseen

Superseded: this is now [a promise of the program](../../undeclared-state.md).

A known issue, shown by a model testing the C client. **It is still open.**

**How it shows.** One kernel gathers a maximum in a global, and another divides by it. On four nodes the run completes with 1, 1, 1, 1, where the sequential run has 0.25, 0.5, 0.75, 1.
The program breaks a rule, and nothing says so. `verify --recompute` does.

## No node can tell by itself

Take a kernel that sets `n = 5` and a second that reads `n`, on two nodes. Each node runs one task, deterministically. The second node's memory is just as in a correct program whose first kernel leaves `n` alone.

Nor is it enough to undo a kernel's changes to the executable's data, and try the next without them, as [the Python client does](tasks-changes-passed-unseen.md). If `main` also sets `n = 5` between the
two calls, the program is correct, and that node has the same bytes at every call. The runtime's own statics lie in the same segment, and a global may point into the heap.

## The attempt: run one task on every node

So a task has to run where the other kernel did. In the attempt, at the 1st, 2nd, 16th and 256th time that a program turned to a kernel, all nodes read that task's tiles, ran it on copies, and compared the outputs.

| program, on 4 nodes | today | with the attempt |
| --- | --- | --- |
| the maximum | wrong | refused, naming the task |
| a count that each node raises equally often | wrong | wrong |
| **correct:** a kernel that writes a file named for its member, and reads it back | right in 6 runs of 6 | refused in 5 of 6 |
| **correct:** two kernels of 0.5 s for each member | 2.0 s | 5.0 s |

The third is how a kernel wraps another model. The copies of its task wrote one file at once, and so could also spoil the real task's result. A check must not do that, and the attempt was taken back.

One second node, taking turns with the first, would spare the file. That needs an order between two nodes, which only a task and a tile give, and a hidden tile would shift the numbers that programs count on.
That variant was not built. Made-up inputs need no order, but a Fortran kernel that looks up a class of 0 reads outside its table.

**Test:** `test_known_issue_a_global_that_one_c_kernel_leaves_for_another` in `python/tests/test_c_on_nodes.py`.
