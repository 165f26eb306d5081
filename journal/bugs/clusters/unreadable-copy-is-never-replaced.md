# An unreadable copy was never replaced, and failed every run that needed it

**Found by** a model testing the registry and stored files. One bad sector in a result left the count at 0, and the other holder's loss took the result. One in a program failed every run with a node on that machine.

**Cause.** `Store::verify` passed a read error on, and acted only on a wrong hash. The agent then blamed the run for any error but a full or read-only disk.

**Fix.** A copy that gives an I/O error is set aside: it is not listed, and a fetch replaces it. Lack of memory or descriptors changes nothing. Every error that sources
can't cause is the machine's, so the node moves. The test is `an_unreadable_copy_does_not_count_and_stays_until_a_sound_one_replaces_it`, which reads
`/proc/self/mem` to get EIO without a loop device.

Deleting the copy was rejected: a loose cable gives the same error, and the copy may be the last. At first such a copy even [outlasted `rm`](unreadable-copy-outlasted-rm.md).

**A loss that did not come again.** The tester's script has a control, in which the sector gives wrong bytes and no error. On one day that lost the results in 4 of 6 runs. The next day, on the
same commit, 48 of 48 runs passed, in three builds, loaded and idle: the copy was removed and made again within half a second. The logs of the first day were not kept, so the cause is unknown.
The script spoils two copies, of which a fetch reads one, and takes any read of the bad block for the agent's. A read-ahead into the other would give just that outcome, but none was seen, even 6 blocks away.
