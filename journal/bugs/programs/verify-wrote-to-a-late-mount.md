# `verify` overwrote a file on a share that was mounted late

Found by a model testing users' programs. The user's `summary.csv` was replaced, with exit code 0.

**Cause.** The view made all mounts read-only once. A later one arrived writable, and a process that had entered it stayed under any later overlay.

**Fix.** Before each call goes on, the listener makes new mounts read-only, and a change fails if it can't. `chmod`, `chown`, `utime` and `setxattr` are now heard too. Without a listener the view gets no later mounts.
A mount that another process makes in the microseconds between that check and the call is still open for that one call.

**Cost.** One `poll` for each call.

**Test:** `test_verify_changes_nothing_on_a_share_that_is_mounted_late`.
