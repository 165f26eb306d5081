# A run's time across elections, stalls and resumes

## The time limit started again at each election

A new leader took the time so far from the run's record, which is written only for saves and restarts. A hung run makes none. With a limit of 15 s and an election
every 12.5 s, it was still running after 37 s. `run_seconds` lost the same time.

| option | verdict |
| --- | --- |
| Compare wall clocks with the run's start | Clocks need not agree, and a jump would fail a healthy run |
| Write the record every second | A commit a second for every run, and it still misses the time with no leader, in which the nodes compute |
| **Each machine keeps the run's age on its own monotonic clock** | No new message: the age goes out with the order that opens the run, and comes back in the inventory |

A machine also notes the age at which each node's last task ended, since `run_seconds` stops there. An age names its *leg*, the stretch between two resumes. Without that,
a machine that was cut off during a cancel would bring the old leg's age, and fail the resumed run at once.

If all of a run's agents restart, no clock is left. So a run with a limit also has its record written 16 times within that limit, and gains at most a sixteenth from each such restart.

## A resumed run counted only its last leg

Its time, saves and traffic now add up. On a cluster they come from the view with which the run ended, and not from the record: that is older, and a repair's coordinator
adds its own time to it. `run` has only the record, so it counts each earlier leg up to its last save. `tasks_executed` and `recoveries` stay those of the last leg, since they
are how a user sees that a resume did no saved work again.

## The time left was too long after a stall

It was the time so far, scaled by the part left. Stopping the clock during stalls would not be enough, as the work that is done again also takes time and gains nothing.
The pace now counts only the intervals between two new highs of `tasks_done` in which all nodes were at work. In the test, 10 s of work, a stall of 30 s, 10 s of redone work
and 10 s of new work reach the half. The old rule says 60 s are left, and the new one 20 s, which is right.
