# A high run waited behind an overdue save

**Found by** a model running a campaign. A low run had kernels of 200 s. Once its save was called overdue, it was never asked to give way, and the high run was still queued after 100 s.

**Cause.** The leader took any error in a running run's view for "can't save". The warning of a late save is one.

**Fix.** The coordinator says by a field of its own whether saves fail. The high run now starts after 2 s. A run with a late save is still not resized.

**Test.** `a_run_whose_save_is_overdue_gives_way_and_one_that_can_not_save_does_not`.
