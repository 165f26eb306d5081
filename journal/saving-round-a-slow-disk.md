# Saving round a slow disk, and leaving a slow link

All figures are of one flood on five stand-in machines of one core. A node's part is 26 to 33 MB. With no fault the flood took 27 to 41 s, as the host's load changed, so only ratios within one series count.

## The problem

With one disk of 2 MB/s, 0.6.1 made one save or none, and said nothing. The tasks were not slowed: they ended after 32 s. The run then took 16 s more, since that node's results go through its own disk.
With one link of 20 Mbit/s, workers were in kernels for 45% of the time. The run left that machine only by luck, when a save filled the link and it began to lose packets.

## A slow disk

| option | outcome |
| --- | --- |
| Leave the machine as if it were dead | Not built. The disk is first needed at 5 s, so the node would redo 7 s while all wait: 1.4 times on paper. And every sync that stalls for 2 s would cost a machine |
| Time each disk as a run starts | Not built. It costs every run a sync, misses a disk that turns slow, and blames one that is busy with the inputs |
| Shift its tiles away, and then leave | Not built. The next small save waits behind the sync that is stuck, for 26 s |
| **Give its nodes one more backup, and don't wait for the own disk** | Chosen. The first save commits 2.5 s late, with no restart |

A false alarm then costs one save and some traffic, so the threshold can be as low as 2 s. Leaving is a separate decision. It comes just after a commit, when there is half a second to redo, and only if cores are free or the results are near.

The part is still written to the tiles file, since copies are sent from there. A disk that holds up writes too defeats this, and is left at once.
Keeping the part in memory would cover that case, but breaks the bound on memory.

When the disk is used again, the committed save is only staged on it. My first plan simply dropped the stand-in, which would have left one true copy. The node now owes its own disk a copy, as it does a new backup.

### Telling slow from busy

A sync shows no progress. So a disk is credited with all that it has been given, which bounds its rate from above. After 2 s the slow disk's bound was 16 to 27 MB/s, against 135 to 550.

The simulator slows all disks alike in some seeds, and fails if one is called sick. It took six tries:

| rule | seeds that failed |
| --- | --- |
| Against disks that are not waiting now | most of 192 in 3,000. The last to finish was blamed, if only by being spared |
| ... and have not waited long lately. Sparing is allowed, and the verdict compares again | 18 in 3,000. The others had last written before the slowdown |
| ... once a later save has shown the others still fast | 6 in 4,000. A disk that was spared looked fast |
| ... not counting spared disks | 3 in 4,000. Abandoned saves queued on one disk |
| ... and never if half of the others have been seen waiting too | 2 in 4,000. With saves back to back, no sample found a disk idle |
| ... and a commit ends the wait of a disk that took part in it | 0 in 5,000 |

**Half of the others is not most.** Three disks all wrote 1 MB/s, and one had not yet come to its sync, so it looked a thousand times as fast. Both others were spared, all copies went to that one, and no save was made in 400 s.
A disk is now spared only if more than half of the others have finished. Sparing ends at once if half of the others turn out as slow, unless that disk has been found sick.

## A slow link

| option | outcome |
| --- | --- |
| The kernel's counters for each connection | Not built. They show a full link, but not whether it is slow: the other machines wait, and so never show what they could carry |
| A large probe alone | Not built. It gets only a share of a link that is in use, so a machine with much to send would look slow |
| **A small probe that fills the link, measured by the interface's counters** | Chosen. It read 2.6 to 2.8 MB/s for a link of 2.5, and the nodes had left after 2.5 s |

Only a run that waits is probed, with about an eighth of a second's worth of its own traffic. An agent that gets no core would read too little, so it reports a second figure without the time that it overslept. A suspect is judged by that one.

It is the same service as the [probe of who reaches whom](probing-before-a-move.md). Failed saves and missing inputs now ask for that verdict too, as moves, repairs and partitions did. Each still counts its own failures, because a probe can pass where the nodes' ports are blocked.

## Results

Three series of 9fc9b1a9, in times the fault-free run of each: 41.0, 37.0 and 35.1 s. CPU time was not recorded. All maps were right.

| trouble | 0.6.1, single runs | now | longest without a save |
| --- | --- | --- | --- |
| a machine dies half way | 1.16 | 1.21, 1.25, 1.11 | 7 s |
| a disk of 2 MB/s | 1.32, with one save | 1.20, 1.28, 1.11 | 10 s, against 32 |
| a link of 20 Mbit/s | 1.54 | 1.21, 1.31, 1.22 | 6 s, against 23 |

Four machines need 1.25 times as long as five if all is arithmetic, so little is left to gain.

Two older cases were checked again, once each. A zone of six that joins, cut off, left at most 4.6 s between saves. A machine that begins to lose large packets left 44 s, in a run of small tiles with no early export:
two connections had to time out in turn. So a save that sends nothing for 2.5 s now asks for the probe as well.

## What is left

- [On real machines](slow-among-many.md#on-real-machines), a slow link was left only after 28 s.
- A link that is slow one way only is missed if the machine sends much the other way. Two machines can't tell which of them is slow.
- A node's results and early exports still go through its own disk. If the disk turns slow in a run's last seconds, the run waits for it.
- The rig delays only syncs. The simulator also delays writes, and one real slow disk has been timed.
- [A slow flush on ZFS or NFS](slow-disks.md#a-write-waits-too) still counts as a hang. A second probe would wait behind the same flush.
