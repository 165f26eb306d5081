# Less than half of the work is saved during an early recovery

**Found by** a model checking the promises at scale: after a loss, 28 to 31% of the work was saved, where the docs said half from 15 s on. A later tester's script never showed it, until it ran on a busy machine.

**How it shows.** Four nodes have 32 MiB of tiles each and links of 75 Mbit/s, so a save takes 2.3 s. The script loses a machine at 9 s, just after the second save has committed. On the busy machine that save was late, and was
abandoned. Losing the machine a little earlier does the same:

| release | loss at | the saves before and after it | least share saved from 15 s on |
| --- | --- | --- | --- |
| 0.4.0 | 7.5 s | 7.4 and 16.7 s | 35% |
| 0.4.0 | 8 s | 6.5 and 17.3 s | 33% |
| 0.5.0 | 7.5 s | 7.4 and 15.2 s | 76% |
| 0.5.0 | 8 s | 7.0 and 16.9 s | 34% |

**Cause.** A save needs every node. The loss takes about 3 s to notice, the node's part 3.6 s to cross its link, and the next save 2.3 s. That is the gap of 8 to 9 s in the table, and the other nodes work on through it.

I first suspected the pause in saving while a node catches up. It adds nothing here, since these nodes replay at once. Where it does last, an earlier save would fail the commit test.

The 76% is luck: that run's gap ended just as the script began to look.

**Options.** If the loss comes when the run is younger than the gap, even a save at that very moment is under half by the gap's end. Only stopping the healthy nodes would hold the share, and that saves not one task more.
For a later loss, as a second reader pointed out, saving earlier by one recovery's length would hold it. I did not try that: the length is not known before a loss, and depends on the disks, the links and the replay.
Nothing that was saved is lost, and the share is back at the first save after the recovery. The
coordinator's README now says that a recovery is excepted. The test is `known_issue_half_of_the_work_stays_saved_during_an_early_recovery`.

**Later.** A save can now [commit during a replay](../../saves-during-a-replay.md), so the pause for a replay ends when the rule of half calls for a save. What remains is the time until the lost node has its part again, in which no save can have all nodes.

**A save without the lost node would not mend it.** The other nodes could save anew beside the lost node's old part. But a save counts only once each part has all its copies, and the lost machine took one copy of that part with it.
Making that again takes the same bytes over the same link as the restore, which is the test's whole gap of 10 s. Only the next save's 2.3 s could overlap it, for the price of saves that span several numbers. That is on paper, and was not built.
So the share can be held only by calling a part with one copy saved.
