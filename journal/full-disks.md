# Keeping one run from locking up the cluster

## The problem

Nodes wrote straight into their log files, with no limit. A script that printed 100 KB a step filled every disk. The
registry could then write nothing, so the `cancel` that would have freed the room could not commit. Saves that did not
fit did the same. And on a disk that something else had filled, a `print` raised an error in the user's program.

## Output

Output now goes through a pipe into memory, and the log is written behind it, five times a second at most. Both keep the
first eighth and the last half of a limit. Rotating files would have lost the beginning, where a program says how it was set up.

The agent used to stop sending output to the leader after 16 MiB. It now thins it to the newest lines, at 32 KiB a second.

## Room for the registry

| option | outcome |
| --- | --- |
| Every writer leaves a floor of free room | Not built. It doesn't bind a user's own files or a stranger's, and it would refuse small runs on a large disk that is nearly full |
| A ballast file, deleted when the disk fills | Not built. Whatever filled the disk would take that room too |
| **A reserve that only the registry's writer shrinks, by what one write needs** | chosen |

The reserve has to be bounded, and the log was not: openraft compacts after 2,000 entries, and an entry of output can
have 256 KiB. So the log is now also compacted once it is larger than both 2 MiB and the snapshot.

The reserve alone was not enough. We ran four programs that print 200 KB a second, while a stranger took all free room ten
times a second. Each compaction frees the old file, and the stranger sometimes got there before the reserve did: file and
reserve together fell from 12.4 MB to 9.4 MB in 12 s. Reusing the old file's blocks would close that gap, but the registry
tells a copied file by its birth time. So while most voters' disks are full the leader commits only 1 KiB of each run's
output a second, and compactions become rare.

The test of a program that fills its working folder passed once before the reserve existed. The next time, the voters hit
the full disk first, and there was no leader for 300 s. Finding the run at fault is no use without room to record that.

## Whose fault it is

Quotas would need a number that nobody knows beforehand. Instead, whatever fails to fit gives its room back at once: a
failed save, a dead node's spill and unfinished part, inputs half laid out, and parts whose run did not complete. The
disk is then full only for moments, other runs' saves succeed in between, and the coordinator's existing limits end the
run that keeps failing.

That leaves files that a program writes itself. Failing the largest run on a full disk would punish a healthy run for a
stranger's files, where it should just move. So a run is blamed only if its own files take over half of the room that
was free when it came.

Files that no run needs were kept for an hour whatever the disk held. They are now kept only while they take less than is free.

## A wrong guess

The first test of saves that don't fit hung, and we suspected that the coordinator moved the run for ever. In fact its saves did
fit: the tasks were independent, and only a few tiles had been written. The suspicion was right for a large cluster all the
same, where there is always another machine to move to.
