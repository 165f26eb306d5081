# A script's clean-up deleted its output

Found by a model testing earlier fixes. A `with` block round the function that holds the flow cleaned up as after a failure, with exit code 0. A thread that was still writing was cut off, and a `finally` beside a bare `except` never ran.

**Cause.** The script was ended by `SystemExit`, with one special case for blocks in the flow's own frame, one for a bare `except`, and one for threads.

**Fix.** [One rule](../../how-a-script-ends.md), on nodes and sequentially. A node now waits for threads and processes, as Python does.

**Cost.** A script that loads its results before it stops its thread, or inside an open transaction, now fails with the reason. It used to lose those writes.

**Tests:** `test_a_script_ends_as_if_its_functions_returned`, and the four after it.
