# Figures on the page and in `ps` misled

Found by a model testing the page in a browser. None changes a result. The tests are in crates/cli/tests/standing/shown.rs, and those of the
fixes failed without them.

- **A complete ensemble had "slowest member 0:15:00 of 1:30:00".** The least time of any member stood beside the longest duration of any. Members
  are ranked by the share of their own duration, and shown with it. `a_members_time_is_shown_beside_its_own_duration`.
- **A failed flood had readings of 0:18:00 beside "simulated 0:20:10".** Gauges are read only 25 times in a run, and only the map's caption said
  when. The task that shows them also shows "gauges read at". `gauges_are_shown_with_the_time_of_their_readings`.
- **A run that was resumed and cancelled in the queue looked safe to remove.** The leader already gave its saved tasks, but `ps RUN` and the page
  showed details only for a run that had started. Both give the saved tasks. `a_run_that_is_cancelled_in_the_queue_shows_its_earlier_saves` covers `ps`.
- **That same run had no percentage.** `resume` dropped the last view. The registry keeps it until the run starts again.
- **After a resume, 0.04 s were left with 248 s to go.** The time since the resume was divided by all the work ever done. The record now has the tasks that were saved
  by then. A program's own progress is taken to grow with its tasks.
- **A new leader showed live machines as down,** until their agents had dialled. Waiting for all would hold every answer until the old leader's time-out, and calling them
  up would be as false. They are `awaited`, and the metric has no value. The test that asked for "up" now asks for that, under a time-out that it can't reach.
- **A stall named nodes, but no machine to bring back.** It names those that have the nodes' folders, or else all that are away.
- **The wettest member was read at the ensemble's gauges.** It has its own. A figure can't be withdrawn, so an earlier member's gauge says "not in this member".
- **A run's failure was not among its events.** Its first line is.
