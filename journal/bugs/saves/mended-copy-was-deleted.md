# A copy that had been cut short was deleted once it was mended

**Found by** a model reading the leader's code while it tested clusters.

**Cause.** The leader knows a file by hash and size, and a machine by hash alone. A shortened copy was listed as another file, which no run needed. If `--keep-files`
ran out before the machine's next list, the order to delete it took the mended copy, which the leader went on counting.

**Fix.** The leader deletes no file whose hash a run needs or has pinned. Comparing sizes on the machine would race with the mending, and would spare a damaged copy of a removed run.

**Test:** `a_copy_that_was_cut_short_is_not_deleted_once_it_is_mended`.

**What stays.** An unreadable copy is not listed at all, so `rm` misses it until its agent restarts: `known_issue_an_unreadable_copy_of_results_goes_with_its_run`.
