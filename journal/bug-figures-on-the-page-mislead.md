# Figures on the page and in `ps` misled

Found by a model testing the page in a browser. None changes a result. The tests are in crates/cli/tests/standing/shown.rs, and those of the
fixes failed without them.

## Fixed

- **A complete ensemble had "slowest member 0:15:00 of 1:30:00".** The least time of any member stood beside the longest duration of any. Members
  are ranked by the share of their own duration, and shown with it. `a_members_time_is_shown_beside_its_own_duration`.
- **A failed flood had readings of 0:18:00 beside "simulated 0:20:10".** Gauges are read only 25 times in a run, and only the map's caption said
  when. The task that shows them also shows "gauges read at". `gauges_are_shown_with_the_time_of_their_readings`.
- **A run that was resumed and cancelled in the queue looked safe to remove.** The leader already gave its saved tasks, but `ps RUN` and the page
  showed details only for a run that had started. Both give the saved tasks. `a_run_that_is_cancelled_in_the_queue_shows_its_earlier_saves` covers `ps`.

These cost one more figure, and change no task list.

## Open

Each has a test named `known_issue_…`.

- That same run has no percentage. `resume` drops the last view, and the record doesn't hold the list's length, so the registry needs a new field.
- The time left after a resume divides the time since then by all the work ever done: 0.04 s with 248 s to go. The view lacks the share at which
  its clock started.
- A new leader shows a machine as down until its agent has dialled, even its own. Waiting for all would hold every answer until the old leader's
  time-out, so the view needs a third state.
- A stall names the nodes whose saves are out of reach, but not their machines, and by then the cells show where the nodes have restarted.
- The wettest member is read at the ensemble's gauges. Using its own is one line, but a figure can't be withdrawn, so the gauges of a member that
  was wettest earlier would stay beside them.
- A run's failure is shown as its error, but is not among its events.
