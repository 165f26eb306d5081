# One listener waited for every file system

Found by a model testing users' programs. A program's own FUSE mount hung it, an alarm missed an `open` on a silent mount, and 32 threads read remote files one at a time.

**Cause.** One thread looked at each path before its call went on.

**Fix.** [Each call has its own thread, and a signal breaks off a look that has taken 2 s](../../signals-under-the-watch.md#a-listener-that-never-blocks).

**Cost.** At least two more threads in each supervisor. Such a signal comes up to 3 s late, and refuses a resume.

**Test:** `test_a_file_system_that_waits_holds_up_only_the_call_that_needs_it`.
