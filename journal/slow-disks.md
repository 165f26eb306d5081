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

## A write waits too

On a busy machine the test still failed in 2 of 10 runs. There were two suspects: a long flush, during which the device's counters stand still, and the probe's `write`,
which was not excused. We ran 22 copies, up to 14 at once, and sampled each probe's kernel stack and its device's counters every second.

| the probe's wait | longest seen | failed runs |
| --- | --- | --- |
| in the sync, with the counters still | 3 samples. The long "flushes" were queued behind writes, and so were excused | 0 |
| in `write`, at `do_get_write_access` | 31 s, while the device wrote 29 MiB | 1 |

A `write` changes the file's time. ext4 makes it wait if the inode's block is on its way into the journal, and that block may be queued behind a whole save.
So "only the sync can queue" was wrong. The rule is now that the device's progress excuses every step that changes the disk: creating, writing and syncing. Opening a file
that exists changes nothing, and is not excused. A frozen file system writes nothing, so it is still noticed.

A second test makes that order certain: it queues 32 MiB, and then commits the probe's inode. It failed 4 times of 4 before the change, and passed 4 of 4 after it, with the same 30 s in
`write`. Its first version queued the bytes with `posix_fadvise`, and usually passed on the old code, probably because the kernel throttles such writeback. It now uses direct I/O.

A flush that shows no progress for the whole limit still counts as a hang. The counters can't tell it from one, and none was seen.

ZFS and NFS have no such counters, so there any flush that outlasts the limit counts. We tried the whole machine's count of written pages in their place. A probe that could never finish was then excused for all 60 s of
`known_issue_a_slow_flush_on_a_busy_file_system_without_counters_is_no_hang`, while another disk took 1 MiB a second. So a dead mount would hold up its runs for ever, and it was not kept. Without a count of its own, a slow flush looks just like a
hung one until it returns. NFS does count the bytes that it sends, but not while its server flushes them, and our kernel had neither file system to try that on.

### The founder that gave its vote away

Another of the 22 runs failed with two leaders in its first second. A machine enrols in the registry a moment before the leader notes its session. If the voters were chosen in that moment, the founder
was no candidate, and its vote went to a machine that had connected earlier. Now a voter keeps its claim until it is known to be lost. We found this by reading, from the order of the log's lines;
a unit test covers the rule, and the race itself was not forced. I first suspected an early election, but openraft's lease rules that out.

With both changes, 16 copies of the first test at once all passed. At one failure in 11 that alone would prove little.

## A backup that waits is no broken link

With 0.7.0 the same test failed in 7 of 10 runs, up to six at once, with "its node can't be reached". A backup's thread read a request, wrote it, and only then read the next. That `write` can wait 30 s
for the journal, as above. The sender's window then stays shut, and Linux ends a connection after `TCP_USER_TIMEOUT`, 20 s here, even if the other kernel answers every probe. In the two runs that I traced, the error came 19 and 28 s
after the copy's first burst. That code had not changed since 0.6.1, which I did not run under the same load.

My wrong guess was the new watch on files, since three unwatched runs all passed. I kept it off the node's own folder, and at least five of six still failed. Its threads were never seen waiting for a disk.

| option | outcome |
| --- | --- |
| A longer time-out for saves | Any limit is a guess, and a link that is really cut is noticed that much later |
| A larger receive buffer | The system caps it far below the sender's window of 4 MiB |
| A thread for each write | It would start one for every 256 KiB |
| **One thread for the disk in each session** | Chosen. After a second of waiting, the other reads ahead. The sender's window bounds that |
