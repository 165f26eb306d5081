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

## Evidence

`checker/tests/test_slow_disks.py` puts each machine's ext4 on a device that `nbdkit` holds to 1 MB/s. Release 0.1.0 fails it after
55 s. With saves of 48 MiB at 2 MB/s that release had passed.
