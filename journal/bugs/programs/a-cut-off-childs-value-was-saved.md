# A cut-off child's value was saved

Found by a model following up the journal's admissions. SIGTERM reached a kernel's child 0.35 s or more before its node, and the notice's save kept 395 for 400.

**Cause.** A node thought of its children only when its own signal came.

**Fix.** If any child has ended, a node now waits 5 s before it seals a save, hands in an export or delivers a tile. So its own signal undoes the work first.

| option | against it |
| --- | --- |
| Die with the child | Leaving a Python pool ends its workers with SIGTERM, so such a program would never finish |
| No last save for nodes that have had children | They would lose work whenever only the agent is signalled, and a periodic save could still fall in the gap |
| Wait only if the child died of SIGTERM | I built that first. It takes a handler of SIGCHLD, and a model that tested it showed that this interrupts a C kernel's `poll` |
| Wait after any child | chosen. It slows the saves and the end of any program whose kernels start processes. A longer gap is still open |

**Tests.** `test_nothing_is_kept_of_a_child_that_gets_sigterm_before_its_node`.

## A second attempt

The wait began at the save or the delivery, however long ago the child had ended. Now it counts from the child's end, so one early `git describe` costs a long run nothing.
The test is `the_wait_counts_from_the_end_of_the_last_child`. A run whose kernels start children to its end still ends 5 s late.

I found no way to drop that wait, or to close a longer gap. Both need the node to know that a descendant died of a signal.

| way to know | against it |
| --- | --- |
| Take SIGCHLD on a thread of its own | Linux offers it first to the thread that forked. To block it there passes the mask on to every child |
| Look at the zombie first, with `WNOWAIT` | It races with the kernel's own wait |
| Stand in for `waitpid` | `pclose` and `system` call it inside the C library |
| Any of these, if it worked | They show only a child's own status. In `solver \| tail -1` the signal ends a grandchild, and the shell exits with 0 |
| Trace all descendants with `ptrace` | Debuggers, `sudo` and many containers would stop working |

To the node, such a task is one whose child printed less. So that row stays: a kernel must check its child's exit code.

A model testing the fix measured that wait. A run whose kernel starts a child took 5.8 s for 0.9 s, and 13.8 s for 3.2 s with 30 early exports.
