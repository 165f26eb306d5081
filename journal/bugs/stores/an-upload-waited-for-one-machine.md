# An upload waited for one slow disk, or for the leader's mount

**Found by** models testing copies and running a campaign. With one disk at 0.25 MB/s, no upload came in 80 s, and saves stopped for 60 s. On notice to all, nothing was stored, and over 300 saved tasks were lost.
The leader's hanging mount was a lead from reading, which a model testing the core then showed: the next cluster had 150 of 6,979 saved tasks.

**Cause.** Each part was copied on its owner's disk with no deadline, while commits were held. Another holder was asked only after an error. The leader waited 60 s for its own mount before it asked another machine.

**Fix.** [Holders race](../../racing-uploads.md). After 2 s the leader also asks the others for the store, and works through the first that answers.

**Left.** If the leader's mount begins to hang in the middle of an upload, that one call still takes its 60 s. The next try goes round it.

**Tests.** `a_machine_whose_disk_or_mount_hangs_holds_up_no_save_and_no_upload`, `a_notice_stores_the_save_though_the_leaders_mount_hangs` and `a_slow_machine_is_overtaken_and_large_errands_are_not_done_twice`.
