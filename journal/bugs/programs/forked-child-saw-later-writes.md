# A kernel's forked child saw the parent's later writes

**Found by** a model testing the core. A kernel that worked out rows in a `multiprocessing.Process` gave another result on two nodes of one machine than alone.

**Cause.** A large output that a neighbour reads lies in a shared file. The child mapped that privately, which hides its writes from the parent, but not the parent's from it.

**Fix.** A thread notes which outputs of its running kernel are in that file. Before a fork it copies them, and the child writes the copy into its private mapping.

| option | verdict |
| --- | --- |
| the child copies, while the parent waits | needs a pipe, and a child that dies early must not hang the parent |
| give other languages' kernels private outputs | a copy for every task |
| **copy before the fork** | chosen. Only a kernel that forks pays |

**Test:** `test_a_forked_child_keeps_an_output_as_it_was`. **What is left:** a fork from another thread than the kernel's own.
