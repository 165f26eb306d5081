# The saves of a run that was queued at the backup were drained away

**Found by** a model testing the operator's tools. After the restore the run waited behind another. Nothing counted as short of a copy, each of its machines left in under a second, and it started from 0 of 2,100 saved tasks.

**Cause.** Drains, notices and repairs went by the run's record, and it had none. The disks were searched only at its start.

**Fix.** Saves in a machine's inventory count, whatever the record says. They are short of a copy, and hold up a drain and a notice. A queued run with such saves is started out of turn, finds them, and gives way again.
It then has a record, and repairs do the rest.

A repair without a record was weighed. The search with a lost record is well tested only in a run that starts, and a repair needs a save's layout before it begins.

**Cost.** For a few seconds the run's nodes share cores and memory with other runs. If it must wait for a machine that is down, its stall timeout begins sooner.

**Left.** While it waits for such a machine, or if it was cancelled at the backup, a notice still takes its saves. A drain waits, until the run has been resumed or removed.

**Test.** `a_notice_hands_on_the_save_of_a_run_that_was_queued_at_the_backup_and_still_is`. `known_issue_a_notice_hands_on_the_save_of_a_run_that_was_cancelled_at_the_backup` shows what is left.
