# Copies counted without proof, and machines left with the last ones

**Found by** models testing the operator's tools and the registry, and one that checked a cluster's record of requests. In each case `cluster status`, `drain` or
`leave` said that a machine could go, and its loss then took a save.

| what showed | cause | test |
| --- | --- | --- |
| A count of 0 with a machine down | The status took the coordinator's count, which lags | `a_running_runs_save_is_short_as_soon_as_one_of_its_machines_is_shown_as_down` |
| A restored disk counted after the leader had restarted: 8 to 11 of 12 stopped runs lost | The doubt was only in the old leader's memory | `a_new_leader_reads_every_stopped_runs_save_before_it_counts_it` |
| The daily check for rot might never come | Its clock began anew with each leader | the same |
| `leave` returned for an owner and its backup that had paused for 8 s | A silent machine passed for one that is gone for good | `machines_that_fall_silent_while_they_leave_are_not_forgotten_with_the_last_copies` |
| `drain` returned for the machines with a save's only copies | The record named the empty folders that a failed resume had moved to | `a_machine_with_any_folder_of_a_save_that_is_short_is_not_empty_unless_it_is_gone_for_good` |
| Four saves beyond repair held up all other repairs | They held all four turns | `saves_that_are_beyond_repair_hold_up_no_other` |

**Fix.** The default is doubt. A copy counts only once one of this leader's coordinators has found the save whole on that machine, under that start of its agent.
One count serves running and stopped runs, the status and the drain. A machine is forgotten unchecked only if it was lost already when the admin told it to leave.

Storing in each record the starts under which it was checked would spare a new leader the reading. It needs a format, and would leave the check for rot as it was.

**Cost.** Each election reads every stopped run's save again, three at a time and in another order for each leader. Until then the count is above 0.
