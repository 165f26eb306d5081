# A program that failed after its flow was complete

Found by a model testing the clients. A C program that returned 1 after `ll_close`, or a Fortran one with `error stop`, gave a complete run with exit code 0.

**Cause.** A node delivers its results in an exit handler, which did not know the status. `run --sequential` looked only for results.

**Fix.** The handler is registered with `on_exit`, and fails the run unless the status is 0. A forked child's exit, which hung the run, now does nothing. A sequential program has published by then, so it keeps a file beside the run's state until it
exits with 0, and the command takes the results back if that is left. The command's own view of the status would not do: a wrapper's later steps, and a Python script's, never run on nodes.

The same model found that a pure kernel with a local array of 100 MB crashed only on nodes, under `ulimit -s unlimited`. Workers had 64 MiB of stack, and now follow the limit up to 1 GiB.

**Tests:** `test_a_program_that_fails_after_its_flow_fails_the_run`, `test_its_child_may_fail` and `test_a_pure_kernel_has_as_much_stack_as_the_limit_gives`.

**A loss in the fix**, found by a model that tried it. The sequential program had deleted the earlier results by the time it failed, and its own were then filed as the last complete run's. Now the command deletes
them, once the program has exited. `test_a_program_that_fails_after_its_flow_leaves_the_earlier_results` failed before.

**A crash in the fix**, found by the same model. Unlike `atexit`, `on_exit` is not tied to a library, so a program that had closed ours jumped to unmapped code. The library now keeps itself loaded. A linker's flag would
have missed a user's own library that has ours inside. `test_a_program_may_unload_the_library_after_its_flow` failed before.

**A gap in the fix**, found by a model that read it. The mark was made after the results were published, and a failure to make it was ignored. A program that was killed in between, or that had no mark and then
failed, gave exit code 0, and the earlier results were deleted. Now the mark comes first, and the run fails without it. Both cases of `test_a_sequential_program_that_fails_is_never_complete` failed before.

**Two more**, found by a model testing the command. A program that Ctrl-C or `--time-limit` stopped after its flow was complete, though it might have been about to fail. Now its results are taken back too, as on nodes. And a
user's file that had made way for a result stayed in `ledgerline-replaced/` when that result was taken back, so the same command no longer found its input. Such moves are now listed until the run is complete, and undone with it.
`test_a_sequential_program_that_is_stopped_after_its_flow_is_not_complete` and `test_a_program_that_fails_after_its_flow_leaves_the_users_file_in_place` failed before.

**What is left.** Only glibc tells a handler the status.
