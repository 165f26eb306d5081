# An unreadable copy outlasted `rm`

A known issue, which came with [setting such copies aside](unreadable-copy-is-never-replaced.md).

**Cause.** A machine's list of files left them out, so that they would not count. The leader has only the machines that list a file delete it.

**Fix.** The list names them apart. They count for deletion alone, under the same rules as any file, so one that may belong to a run which the registry has lost stays.
They are matched by hash, since the size of such a file can't be trusted.

Sending every deletion to every machine would have been shorter, but misses a machine that is cut off at the time, and files that expire.

**Test.** `an_unreadable_copy_of_results_goes_with_its_run`, which failed before.

**A bug that the fix caused,** found by a model testing it. An agent stopped deleting at the first error, and a file that the disk won't let go was now in every sweep's list. So sound copies after it stayed.
The agent now tries each. The test is `a_file_that_will_not_go_keeps_no_other`.
