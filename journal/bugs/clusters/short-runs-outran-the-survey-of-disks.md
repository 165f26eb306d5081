# Short runs outran the survey of the disks

`one_users_results_leave_room_for_the_others_and_the_next_run_waits_until_some_go` passed in three full checks, and failed or hung in four of eight copies that ran side by side.
One user's runs took a fifth of a second each. The leader knew the free room only from the agents' last reports, so it let two or three too many start, and another user's run found full disks.

The leader now takes the results of runs that have completed since its third last survey off the free room. That may count one twice, which holds a run back for under a second.
The test is unchanged, and then passed ten of ten side by side. A report that is over half a second late can still let a run too many start.
