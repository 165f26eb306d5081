# `verify --recompute` passed over extra files

Noticed by a model while it fixed `verify`. Results with a file that the program no longer writes were said to have "the files of a sequential run".

**Cause.** It went through the reference's files alone.

**Fix.** A file that the run published and the reference lacks is a difference. The user's own files in the folder don't count, nor do those of `--trace` and `--dump`.

**Test.** `a_result_that_a_sequential_run_lacks_is_a_difference`, which failed before.
