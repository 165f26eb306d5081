# A cancel raced with the lay-out of its run

**Found by** a model checking clients' records. A resume right after a cancel could fail on its own inputs.

**Cause.** The lay-out blocks, so dropping its future did not stop it. It went on beside the tidying, and beside the next lay-out.

**Fix.** Each opening has a lock. The tidying waits for a lay-out that is under way, and none begins after it.

The race was rare: its script missed it on a rerun before the fix, so a pass says little. `no_lay_out_overlaps_or_follows_the_close` tests the lock, and not the race.
