# A wrapper's last step looked killed

Found by a model testing earlier fixes. After the last flow, a step loaded Ledgerline and ended by `exec` or `_exit(0)`. The sequential run failed, where 0.6.0 completed it.

**Cause.** Only an exit handler took back [the mark of a killed program](a-program-killed-before-its-flow.md).

**Fix.** So do Python's `os._exit(0)` and its `exec` functions, and the C library's stand-in for `_exit(0)`.

**Still open:** `exec` in compiled code. It has no one place to stand in for, since the C library's variants call each other inside it, and some take variable arguments, which Rust can't define.
To leave no mark in compiled programs would bring the wrong result back for one that is killed.

**Tests:** `test_a_last_step_may_skip_its_exit_handlers`, and `test_a_compiled_last_step_may_end_by_a_sudden_exit`.
