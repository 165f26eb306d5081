# A Slurm job deleted results that it could not copy out

Partly superseded: [results are now copied out before they are called complete](../../trusting-a-store.md).

A known issue. If the notice ran out during the copy, or the job's folder had no room, each task deleted its agent's folder, and the complete results with it.

**Fix.** While some results are on the cluster alone, a marker beside the spare copies says so. A task that ends meanwhile moves its agent's `logs` and `files` out of its scratch
folder, for `cluster salvage`. The launcher, or the task that winds up in its place, keeps the marker true whenever it lists the runs.

| other option | why not |
| --- | --- |
| An order from the launcher | Slurm may have killed it, and the notice may end in the middle of its copy |
| Keep the folder unless an order says not to | The tasks of a killed launcher get no order, so most jobs that reach their time limit would litter every machine |
| Give every run a store | Each would write its saves to shared storage unasked. With `--store`, results are outside before the run is complete |
| Let `wait` return only after a copy | It saves nothing that the spare copy doesn't. A script that fetches one file of a large run would first wait for all of them |

**Cost.** Such a job leaves folders on its machines, which the user must delete. So does one that is interrupted within 2 s of a fetch. The machines must see the job's folder.

**What stays.** A task that is killed with no notice moves nothing, and the user's next command there sweeps its folder. A site may also empty `TMPDIR`. No process of the job can act then, so
only results that were outside already can survive. `known_issue_results_outlast_a_job_that_is_killed_before_they_are_copied_out` shows it.

**Test.** `a_job_whose_results_can_not_be_copied_out_fails_and_leaves_them_to_be_salvaged`, with a launcher and with its deputy.

**A gap in the fix.** A model testing it filled the job's quota of files, so that the marker could not be made either. It is now made at the start, and only its length changes.
`results_are_left_to_be_salvaged_if_the_jobs_folder_has_room_for_no_byte_and_no_file` failed before.
