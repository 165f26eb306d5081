# A slow disk is not a hung one

## The problem

An agent syncs one byte every few seconds, and left the cluster if that took 40 s. But on ext4 a sync waits for the journal,
which waits for a save's data. With three machines on disks of 1 MB/s and saves of 60 MiB a node, all three agents left within
30 ms of each other, and the cluster had no leader.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| a longer limit | any limit is passed by a larger save, and a real hang blocks runs for that long |
| pace the saves, so that little is ever waiting | tiles would stay pinned for as long as the disk takes, on fast disks too |
| a direct read as the probe | a frozen file system still answers reads |
| **count only the time in which the block device writes next to nothing** | chosen |

The kernel's counters say what the device has finished. Under 256 KiB in 40 s counts as nothing, so that a dying disk's trickle
doesn't keep its machine in use.

My first version let the device's progress excuse any wait. The test whose probe hangs in `open` then never ended, because
other programs kept the same device busy. Now only the sync is excused.

## The second cause

At first the test made no change to the registry during a save. Once it did, with the watchdog mended, the cluster was without
a leader for 21 s: a change that took over 10 s to sync made the leader step down, and its successor's first change waited
likewise. openraft answers heartbeats without waiting for the disk, so a leader knows that its majority is alive. It now waits
for as long as that is so. A disk that really hangs is still taken out by its watchdog.

## Evidence

`checker/tests/test_slow_disks.py` puts each machine's ext4 on a device that `nbdkit` holds to 1 MB/s, and changes the registry
without pause. Release 0.1.0 fails it. The test saves 32 MiB a node with `--silence 2`, which halves the limit for a hang.

With 60 MiB and the default limit no disk was taken for hung either, but I stopped that run after 276 s with two of three
nodes saved. The coordinator gives up a first save after 120 s and allows the next twice as long, so the first was wasted.
