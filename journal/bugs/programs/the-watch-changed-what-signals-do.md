# The watch changed what signals do

Found by a model testing users' programs. A child's end cut a `write` short, SIGTERM made a file vanish, an alarm under `strace` was lost, and a helper with a leak checker failed. A model reviewing the design found that a wrapper with a `trap` lost all that `sort` held.

**Cause.** Handlers had three remedies by their signal, and one was to trace the process.

**Fix.** [No process is traced, and all signals have one rule](../../signals-under-the-watch.md).

**Cost.** Each return from a handler waits for the listener, and no signal stops for a tracer any more.

**Test:** `test_a_helper_prints_the_same_watched_and_unwatched` and `test_a_filter_gets_all_that_a_wrapper_with_a_trap_has_printed`.
