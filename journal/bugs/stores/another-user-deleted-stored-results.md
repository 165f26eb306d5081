# Another user's command deleted stored results

A model testing stores found it. Ann stored results with `--dump`. Bob gave the same command without it, which ended with 0 and replaced 2 MB of her results by 3 kB of his.
A model reading the code added that no owner was checked for a resume or before the first manifest, and that a submission which failed could close a live run's store for good.

**Cause.** Only `--fresh` looked at the owner. Results with other options were called damaged. A submission wrote its claim before its run was in the registry.

**Fix.** Admission only reads, and gives a claim that names the submission which it *follows*. The one function that begins a generation accepts a claim only after that submission's or its own.
Another user's claim follows nobody, so it can fetch results and never write. The store changes hands after the commit.
The first version left a claim that failed then to the first upload, so a `--fresh` could go unrecorded for ten minutes. Each leader now tries it again every 5 s.
A command that would drop a stored `--dump` or `--trace` is refused. One that adds either computes again, since that loses nothing.

| other option | why not |
| --- | --- |
| Refuse other users altogether | Fetching a colleague's results is documented, and harms nobody |
| Let them go on from a save without storing | Their run would be unprotected for hours, and then fail to store its results |
| Treat the admin's work like anyone's | All work of Slurm jobs is the admin's, and could not go on under a modeler's name. So anybody may go on with it, unless its run is live on the same cluster |
| Claim first, and hand the store back on a failure | A leader that dies hands nothing back |

The new field has a default and 0.6.0 ignores it, so the store's format keeps its version. An empty object in generation 0 now shows at submission that the keys may write.

**Tests.** `another_user_or_fewer_options_delete_no_stored_results` and `another_user_does_not_take_the_store_from_a_run` failed before.
`a_submission_that_never_becomes_a_run_takes_nothing_and_a_late_one_hides_no_finding` uses the new functions, so it could not be run without them. A leader's death in mid-submission was not tried.

**A regression.** A model testing this fix found that two commands for one empty store were both accepted if they came together, since neither saw a claim. They now take turns on their leader,
and `of_two_commands_that_want_one_empty_store_at_once_one_is_refused` failed before. On two clusters both can still be accepted. The slower one then runs as one whose store was taken over, and changes nothing there.

It also showed that adding `--dump` could still lose results: a save after the run's last task has as many tasks, and replaced them. A save now replaces only what has fewer, as `a_save_goes_only_for_a_whole_one_with_more_tasks` checks.
