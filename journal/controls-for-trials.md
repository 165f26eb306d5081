# Controls for trials

**The problem.** A [trial](confined-trials.md) runs a task with what tasks have left, and without. Without it a sound kernel fills its cache again, and that is just where it meets the confinement.
0.7.0 ignored four kinds of exception. SQLite's and boto3's were not among them, and a tool that read a stale file raised none. So sound programs failed, while a kernel with a log in `../logs` was never checked.

| control | verdict |
| --- | --- |
| The same task, with the state, must give the real bytes | My first plan. It proves nothing: a full cache is never filled, so it passes for a sound kernel and an unsound one alike |
| Run the real task without the state | Exact, but it disturbs the script, which is why trials became forks |
| Trace the fork, and see each call that the confinement refuses | Not built. Exact too, but it fails under a debugger |
| **A kept task of the function that made the state, without it, must give the real bytes** | Chosen. For a first task that is just how it really ran |

A control runs only once a trial has found a difference, so a sound kernel pays only for a checksum of its kept tasks. [The README](../crates/python/README.md#a-trials-process) has the table. Its other clauses have these reasons:

- A run that wrote nothing and started nothing needs no control, since any attempt would have ended it. A control would hide a cached clock, which no run can repeat. For the same reason two runs that differ from each other count.
- A first task may not touch the cache, and then its control holds for no reason. So an exception counts only if the control has made the state anew.
- Tasks of over 64 MiB are not kept. Then other bytes count without a control, as they did before, since a wrong answer is worse than a refusal.

**Less to stand in for.** The overlays now reach as far round the working folder as one overlay can, and cover the home folder and `/dev/shm`. To cover folders on demand, as `verify` does, would need a second
listener, and a process can have only one. A connection ends the trial, where it used to fail.

**What is left.** A sound cache can still be blamed if its first task meets no obstacle and a later one meets a folder that is not covered. A kernel whose trial has no answer still passes:
one that needs another thread, parallel Numba, a server, or Landlock where there is none. To refuse those would fail correct programs, so node 0 only says so in the log.
`test_known_issue_a_kernel_that_leaves_state_passes_if_its_trial_has_no_answer` shows it.

**Tests:** `python/tests/test_controls.py`.
