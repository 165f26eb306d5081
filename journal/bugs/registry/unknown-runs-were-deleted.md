# Machines deleted runs that the registry did not know, and kept results that it had removed

**Found by** models testing the operator's tools and the registry.

| what showed | cause |
| --- | --- |
| After a registry was put back, machines deleted the saves of all later runs | A missing record was taken for a removal |
| A machine that was down during `rm` kept the results until `--keep-files` ran out under one leader | They passed for cached inputs |

**Fix.** Deletion needs a commit that names what goes. A run counts as removed if its token is stored and its record is not, or if the admin has removed its
number. "At most the last number" would prove nothing, since the leader skips numbers that machines have seen. A removal lists its results' parts in the
registry until every machine has been seen without them. Deleting whatever no run needs would be simpler, but after a restore it destroys the very early exports
that [receipts give back](../saves/early-exports-and-their-saves.md).

The registry's file is of format 4 for this. The tests are `what_a_machine_has_of_a_run_that_the_registry_has_lost_stays_until_the_admin_removes_it` and
`a_removed_runs_results_leave_a_machine_that_was_down_even_under_another_leader`.

**Cost.** After a restore, such runs take room until the admin gives `rm`. The leader's log names them.
