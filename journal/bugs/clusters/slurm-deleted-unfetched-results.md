# A Slurm job deleted results that nobody had fetched

A known issue. A script with `submit --wait` and no `--out` ended with exit code 0, and its results were on no disk.

**Cause.** The launcher has the agents delete their folders when the command ends. We had put that under the brief's exception, but no machine fails: we delete them ourselves.

**Fix.** The launcher first fetches every complete run that no client has fetched, whatever the command's exit code, and fails the job if it can't. Clients note what they have fetched in a folder beside the
job's credentials. So a script that also talks to another cluster notes nothing wrongly, and a client on another machine only causes a second copy.

Failing the job alone would still have lost the results. Fetching every run would have doubled the disk and time of every job.

**Tests.** `results_that_a_job_has_not_fetched_outlast_it` and `a_job_whose_results_can_not_be_copied_out_fails_and_leaves_them_to_be_salvaged`, under a real Slurm. Both failed before.

**A gap in the fix.** A model testing the operator's tools ran `cluster slurm` twice in one job. Each cluster numbers its runs from 1, so the second fetch replaced the first one's results, with exit code 0.
A requeued job keeps its number too. Now each cluster makes a folder of its own: the first free one of `ledgerline-JOB-results`, `-results-2` and so on.
`a_second_cluster_of_a_job_spares_the_results_of_the_first` failed before.

**What stays** is in [the limits](../../what-stays-by-design.md).
