# `cancel` exited with 0, and the last save was not in the store

**Found by** a model running a campaign of faults, in 3 of 5 tries. A machine died during a save, just before the `cancel`. The save was never uploaded, a plain `rm` deleted it, and the repeated command began at 0 of 247 tasks.

**Cause.** The repair found a whole save on the disks that had never committed, and took it. Only a committed save was ever uploaded, and "can't be uploaded" was taken for "is not owed".
A notice, a failure and a run that had given way went by the same answer.

**Fix.** A run owes its store a save whenever the store has fewer tasks than are confirmed. The save that it would go on from is uploaded, committed or found.
It is stored under the confirmed count, since it has at least those tasks. Its copy to the dock checks every version, so a damaged one fails the upload, and the commands say so.

Keeping the committed save for the upload was weighed. The record no longer knows who holds that one.

**Cost.** None. The found save may be uploaded a second time once a resume has confirmed it.

**Tests.** `a_save_that_a_repair_has_found_on_the_disks_is_owed_to_the_store_too` forces the race by putting back a registry that never saw the commit. It tries `rm`, `cancel` and a notice.
The random histories of [the gate](../../one-gate-for-removal.md) have failed runs and runs that have given way.
