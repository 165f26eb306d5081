# A trial left the first step in a kernel's own file

*Superseded by [confined trials](../../confined-trials.md). Nothing is put back any more.*

Found by a model testing the clients. A kernel with a cache saved its latest state in a file. After 40 steps the file held the first, with exit code 0.

**Cause.** The checks run a kept copy of the first task again at the flow's end, and it wrote the file again.

**Fix.** During such a trial, a file or link that Python truncates, replaces, renames or deletes is copied first, and put back afterwards.
My first version wrote through whatever had the name by then. A model testing it showed that this overwrote the target of a link.

| instead | why not |
| --- | --- |
| Give the trial up at its first write | Kernels with a scratch file would lose their checks |
| Run the last task once more | Nobody knows that a task is the last, so every task's tiles would be copied |
| Put back appended files too | That would drop the lines that other nodes add meanwhile |

**Still open.** Python hears of no file that compiled code or a child process opens.

**Test:** `test_a_trial_leaves_no_earlier_state_in_a_kernels_file`.
