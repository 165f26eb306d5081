# A log hid a kernel's state

Found by a model testing users' programs. A kernel that also appended to `../logs`, ran `grep -q` in vain or made a `ThreadPool` gave 18 and 21 for 21 and 28, with exit code 0.

**Cause.** Its trial had no answer: only two folders took writes, and any failed process voided it.

**Fix.** [More folders are covered, and a failure counts only if the two runs differ in it](../../controls-for-trials.md). A kernel that needs a thread which was there before, or parallel Numba, still passes.

**Cost.** Up to two more overlays for each trial that writes.

**Test:** `test_a_kernel_that_leaves_state_is_refused_whatever_else_it_does`.
