# A Slurm job succeeded although its run had failed

**Found by** a model, as a lead. A script submitted a run and did other work, the run reached its `--time-limit`, and the job exited with 0. The run's error went with the cluster.

**Cause.** The launcher looked only for runs that were complete or still going. It took for granted that the command had heard of every failure.

**Fix.** A client that gives a run's failure as its exit code notes that beside the job's credentials, as it does a fetch. A failed run with no note fails the job, with the run's error.
The note names the try, since a resumed run can fail again. A run that was cancelled or removed fails nothing.

To fail the job for every failed run would have broken scripts that try one thing and then another.

**Cost.** A script that learns of a failure only from `ps` must `wait` for the run or `rm` it.

**Tests.** `a_failed_run_that_nobody_has_waited_for_fails_the_job` failed before, under a real Slurm. `a_command_may_deal_with_its_failed_runs_and_cancel_others` has the scripts that must still succeed.
