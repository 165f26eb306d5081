# Members with a large sewer were not saved

Found by a model testing large jobs. Two members with 20,000 pipes had no save after 43 s, and SIGTERM kept nothing. The same flood alone was saved after 5 s.

**Cause.** A leg's work counted only cells and tasks, so a leg of "0.25 s" took over a minute, and a save waits for it.

**Fix.** It also counts the steps of pipes, gauges, structures and sections, their readings, and frames of rain. The first save now comes after 6 s, as it does for the flood alone. Letting a save go round a running leg would not have kept that leg's work.

**Cost.** Such members have more legs. The new weights are estimates, and were not fitted. A leg still ends only between batches of steps.

**Tests.** `a_members_legs_end_as_often_as_its_pipes_and_gauges_take_time`.
