# Results that were whole on other machines were lost with the voters' disks

A known issue. With the sole voter of three machines emptied after a run, every part was still on a disk, and no command could get them.

**Cause.** Only the registry knew which files were a run's parts, and had its report. A part names its node, but not its run, how many others there are, or which early parts go with it.
Two runs may even share a part, since files are named by their hash. Putting parts together by their contents would be a guess.

**Fix.** Each machine that holds a node's part of a complete run also keeps the run's *packing list*: its report, and its parts with their hashes. `cluster salvage` reads those from
agents' folders, hashes each part, and publishes through the code that `fetch` and `run` use. If a run's parts survive, so does a list.

- The leader sends a list only after the completion is committed, so no failed or unfinished run has one. `wait` and `ps RUN` hold their answer until it is synced, for up to 2 s.
- It sends lists again after copies are made, and in each new session. That also gives them to the runs of earlier releases. A drain waits until two other holders of each part have theirs.
- A list lies among the run's logs, so `rm` deletes it as it does those. That folder also tells an old registry that the machine has had the run, and so spares its files.
- The cluster never reads a list. The registry's format and the rules for commits and deletions are as they were.

| other option | why not |
| --- | --- |
| The list as one more stored file, named in the registry | Its `--copies` copies could all be on the lost machines while every part survives. It would also have to be copied before the commit, and so could outlast a run that was never completed |
| The run's number and report in each part | Parts are written before the report exists, and before it is known which of them count |
| A copy of the registry on every machine | It holds everyone's variables, and an old copy that leads loses confirmed runs |
| Taking the runs into a new cluster | Numbers and owners would clash, and a live protocol would have to trust the lists |

**Cost.** One more small synced write on each holder before a waiting client hears of the completion. A list takes about 130 bytes for each part. After a change of leader, each is sent and compared again.

**A regression.** A model testing this fix found that `cluster drain` and `cluster leave` never ended if another holder's disk was too full for its list, and named neither the disk nor the run.
The drain wanted two holders with a list, and nothing made a third copy. Now the list goes to other working machines in that holder's place, until two have it. `salvage` takes a list from any folder.
A machine that stands in is waited for in its own drain. If no two can write the list, the drain still waits, and names the run, the holder and its error. A third copy of the part would have been shed as surplus,
and to stop waiting could have left the only list on the sole voter. `a_drain_puts_elsewhere_the_list_that_a_full_holder_can_not_write_or_says_what_it_waits_for` hung before.

**What stays.** The queue and the saves of runs that were not complete go with the registry. If all voters go in the moment between a commit or a new copy and its list, that list is missing.
A disk that was off during an `rm` knows nothing of it, and may still give that run's true results.

**Tests.** `results_outlast_the_disks_of_all_voters` and the others in `standing/salvage.rs`. The tests of early exports and of earlier releases' disks compare a salvaged run with a fetched one.
