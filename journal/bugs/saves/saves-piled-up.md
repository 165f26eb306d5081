# Interrupted reshards each left a save on the disks

**Found by** a model testing the runtime. Seven reshards to different node counts, each interrupted before its commit, took a disk from 161 MB to 465 MB.

**Cause.** Each is an epoch, and a disk deleted other epochs' saves only at a commit of its own.

**Fix.** The coordinator names the earlier saves that it needs, and the disks delete the others. It does so only when its record is not in doubt, every folder within reach has been listed, no part could be out of sight,
and the save that it goes on from has all its copies. The next commit would delete the same saves.

**A wrong first try** kept only the save that the run goes on from. Two of the simulator's seeds lost saved work: a search had adopted a save that never committed, a reshard began, and that save was then damaged.
The last confirmed save is the way back, so the record now names it and it stays. Calling the adopted save saved during the reshard failed too: in a reshard to one node it has no backup.

**Tests.** `an_interrupted_reshards_save_is_deleted_once_the_old_one_has_its_copies_unless_the_record_is_lost`, `the_last_confirmed_save_outlasts_reshards_of_one_that_was_only_found` and
`epochs_that_never_commit_leave_only_their_base_and_the_last_save`, and for a whole node `only_the_needed_saves_of_earlier_epochs_stay_once_the_run_is_settled`. 200,000 seeds pass.

**What stays.** After the record is lost, nothing is deleted until a commit, since any of the saves may have been called saved. That is by design: only the lost record could show that one is of no use.
