# A run that never saves passed a higher one

Found by a model checking the record of clients' requests. A high run waited for all eight cores, and rightly held back a low run with `--save-every never`.
An idle agent was then down for 6 s. The low run started meanwhile, and the high one had to wait for its end.

The queue dropped the runs that don't fit the machines that are up, before it asked whether a higher run waits. It now asks that of all waiting runs.

That could starve the low run, behind a high one whose machine never returns. We did not try to tell a short absence from a long one: no length would be right.
The rule of turns counts such a wait too, so the low run rises by a priority every 30 minutes, and then starts.

Reading this code showed a second bug. A run is not weighed if an older one of its size was passed over, so the run that was held back also kept out its owner's later runs that can save.

**Tests:** `a_run_that_never_saves_stays_behind_a_higher_one_while_a_machine_is_down` and `a_run_that_never_saves_holds_back_no_later_run_of_its_size` failed before.
`a_run_that_never_saves_gets_its_turn_behind_a_higher_one_that_never_fits` guards against the starving.
