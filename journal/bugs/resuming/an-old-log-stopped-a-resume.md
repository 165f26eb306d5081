# An old log stopped a resume

Superseded: the watch that this page mended has been replaced, with its tests, by [one that hears every file](../../hearing-what-a-program-opens.md).

**Found by** a model testing resumes. Fortran opened and closed it, and added to it later.

**Cause.** Opening for update and closing made a file an input.

**Fix.** A second queue of inotify's events shows whether any byte was read. If none was, the file may grow, but must begin as it did, since a mapping reads with no event.

**Test.** `test_an_old_log_that_is_closed_before_its_first_write_may_grow_unless_it_was_read`.
