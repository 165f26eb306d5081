# An old log stopped a resume

**Found by** a model testing resumes. Fortran opened and closed it, and added to it later.

**Cause.** Opening for update and closing made a file an input.

**Fix.** A second queue of inotify's events shows whether any byte was read. If none was, the file may grow, but must begin as it did, since a mapping reads with no event.

**Test.** `test_an_old_log_that_is_closed_before_its_first_write_may_grow_unless_it_was_read`.
