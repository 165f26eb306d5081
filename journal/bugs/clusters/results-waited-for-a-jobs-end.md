# Results waited on a Slurm job's disks until its last 25 seconds

**Found by** a model testing the fixes to Slurm. A script submitted runs, and was to fetch them later. Slurm ended the job, the fetch outlasted the notice, and results that had been complete for long were gone.

**Cause.** The launcher began to fetch only when the command or the job ended. Slurm kills everything after its `KillWait`, so no longer wait can help.

| option | verdict |
| --- | --- |
| begin before the job's time limit | nobody knows how long before, and `scancel` has no such time |
| `wait` returns only once the results are out | doubles the time and the disk of `wait` and then `fetch` |
| **copy a run that nobody fetches within 2 s of its end** | chosen |

**Fix.** `slurm/spares.rs` makes those copies. A client holds a lock while it fetches, which keeps a copy from starting and ends one that has. Winding up only renames them.

**Test.** `complete_results_need_no_fetch_at_a_jobs_end` deletes the cluster's copies before `scancel`, under a real Slurm.

**Cost.** A script that fetches late writes its results twice, and has both copies during that fetch. A model testing this fix found that a disk with room for one copy then failed the fetch.
So a fetch that lacks room deletes the spares, and no more are made: `a_spare_copy_gives_its_room_to_the_commands_own_fetch`.

**What stays** is a known issue: a job that is killed less than one copy's time after a run's end. The bytes can't be moved faster, and the only copies go with the job.
