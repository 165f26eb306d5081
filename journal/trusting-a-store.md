# What must be seen before a store, or a Slurm job, is trusted

The rule: nothing is confirmed on the word of the party that did it. A review of the code found the first two cases, and the others were known issues.

| case | what was wrong | now |
| --- | --- | --- |
| reading back | A folder answered from the page cache, so a bad write passed | The synced file's pages are dropped first. The test counts the bytes that the kernel reads from disks |
| conditional writes | They alone keep two writers apart, and nothing tried them | A submission writes an empty object of a random name, and requires that writing it again is refused |
| the leader lacks the mount | It made a folder of its own, found that empty, and started the run from zero | A second machine must see that object, before a store counts as empty |
| Slurm | `wait` said `complete` 2 to 4 s, and one copy, before the results were outside the job | `wait` makes the copy itself first |

## Who must see the probe

The run's machines are not known when it is submitted. To ask for all machines would refuse a cluster in which one lacks the mount, or hangs on it, and uploads already go round such a machine.
One other machine is enough: two that lack the mount each have their own folder, so neither sees the other's object. A store in which the leader finds work needs no witness, and may be read-only.

The claim itself would be a poor probe. A refused submission would leave it behind, and lock the store against other commands. The check is repeated when a fetch finds a store empty, since the leader may have changed.

It can't tell two different shared folders apart, if each is mounted at that path on two machines or more. Uploads then fail and say why.

## A later leader that lacks the mount

It could not open the store, so nothing was stored until another leader came.

| option | outcome |
| --- | --- |
| It steps down, as for an anchor | Not built. A sole voter has no successor, and two stores on different voters would pass the lead back and forth |
| **It has another machine make its calls** | Chosen. All that is asked of a store is one enum of seven calls, which the anchor uses too |

A store that a run has been granted holds its claim. So a leader that finds the folder absent or empty asks up to 16 machines, and works through the first that sees objects there. A submission is still refused, and names the mounts.

## An anchor that hangs

A call to it may take a minute to fail, and meanwhile the leader told clients that it was at work, which renews their patience. A limit of 5 s on the call would shut out a slow anchor for good.
So the call goes on, and after 5 s clients are told that the anchor is silent. The wait is twice as long as its last answer took, if that is more.

## Early exports

A stored save's record said which exports no second walk had confirmed, but only by their numbers. The manifest now says which files those are, so the next cluster hides them too.

## A claim with no work

It may be that of a run which has yet to save, so it keeps other commands out. The leader used to list its runs that had ended with nothing, and `rm` took a run off that list.
A claim now names its cluster, and the leader lists the runs that may yet store something. Any other claim of its own cluster is spent. Another cluster's still needs `--fresh`.

## Why Slurm's runs get no store

The plan was a store for each run's results, in place of the spare copies, the marker of unfetched results and the clients' notes: 280 lines. It was dropped on reading those lines' tests, and not built.

| with a store | with a copy by `wait` |
| --- | --- |
| Every machine must reach the job's folder | Only the batch script's machine must |
| `wait --out` writes the results twice, and needs room for them in the job's folder too | It writes them once |
| At a job's end they must still be assembled within the notice, [which was too short](bugs/clusters/results-waited-for-a-jobs-end.md), or be salvaged without their provenance | They are whole results, and are renamed |
| With no room there, the machines must still [leave them behind](bugs/clusters/a-slurm-job-deleted-results-that-it-could-not-copy.md), so the marker stays. The notes stay too, since they say which runs to fetch and which failures to report | The same |
| `ps` shows `complete` only once they are stored | `ps` must make the copy too, and takes that long |

**Tests.** `a_folders_read_back_comes_from_its_disk`, `a_server_that_ignores_conditional_writes_is_refused`, `a_leader_that_lacks_the_stores_mount_starts_no_run_from_zero` and `results_outlast_a_job_that_is_killed_as_soon_as_a_wait_has_ended`.
