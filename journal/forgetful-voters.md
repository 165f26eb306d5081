# A voter whose disk has forgotten

This is the design of release 0.1.0. It allowed two leaders, and [a Raft id for each disk](disk-identities.md) replaced its floor.

## The problem

Raft's proof assumes that a synced write stays. Say an entry commits on voters A and B, B's disk is wiped, and A goes
down. B and C elect a leader that lacks the entry, and a confirmed submission is gone. openraft's FAQ says so, and says
that `allow_log_reversion` only stops the leader's panic. It also names a second hazard: an empty member replays the log
from the start, passes through the founding membership of one, and may elect itself there.

Two needs pull against each other. A voter with an empty, damaged or old disk must catch up before it votes or leads.
And a group must come back after a power loss on all machines, when there is no leader to catch up from.

## Options

Only the last was built. The others were dropped on paper.

| option | why not |
| --- | --- |
| a new id for every empty disk, as openraft advises | right for empty and damaged disks, but a restored one brings its old id along |
| every restart rejoins as a learner | after two of three restart, no majority is left to promote them |
| a clean-shutdown mark | a power loss leaves none, and a backup of a stopped agent has one |
| peers count each other's restarts | misses a backup taken since the last restart, which is the usual one |
| **every start surveys the other voters** | chosen |

## The survey

Whatever a member voted for or stored, the candidate or leader that asked for it knows too. So before a member starts
openraft, it asks the other voters for their vote, last log id and membership. It writes the highest vote as its own,
and takes the longest log as a floor: it refuses candidates below the floor, and stands only once it has reached it.
That also keeps it from standing in a historical membership. Members answer surveys from their disks while they run
their own, so a full restart costs one round.

Three points were not in the first sketch, and came from working through cases:

- Refusing votes is not enough. A member that forgot its vote in term 5 could acknowledge the leader of term 4, and
  commit entries that conflict with those of term 5. So it takes no appends either until the survey ends.
- With five voters, hearing from any three others is not enough. The one left out may be a leader that still counts
  an acknowledgement from before the wipe. So a voter waits for all the others, at least for the grace.
- A wiped founder that founds again writes the same log ids as the first group did, and Raft would splice the two logs
  without complaint. So a group has a random number, and members of two groups refuse each other. `found` also waits
  for its seeds.

If a voter stays silent, the rest go on after a grace of 10 s, provided that *trusted* disks meet every majority. A disk
is not trusted if it was empty, has a bad record before a good one, or is a copy. A copy shows by the file's birth
time, which is stamped inside it. Trust returns, durably, when the member reaches its floor.

## Evidence

`crates/raft/tests/group` plays the A, B, C story with an empty disk, a flipped bit, a file copy and an in-place
restore. With the survey switched off all four fail: C, which lacks the entry, is elected. The storage passes openraft's
own suite.

A later test writes without pause while members restart at random, one of them with its file deleted, old or cut short.
It failed for 4 of the first 40 seeds, one of them with openraft's "committed log should never be truncated". The survey
trusted the membership on the member's own disk to say whom to ask. A founder's file, cut back far enough, says that it is
the only voter, so it asked nobody and led. We had listed that as a limit of very old backups, and missed that one bad
bit early in the file has the same effect. Now the file is rewritten at each change of membership, so its first record
always has the newest. And a sole voter first listens for callers, for 1 s, or for the grace if its disk is not trusted.
After that 120 of 120 seeds passed, and so did 80 more with three and five voters and a snapshot every 15 entries.

On a 32-core machine at a load average of about 50, in the dev profile: founding a group and committing a first command
took 11 to 25 ms (5 tries). From stopping the leader to the next commit took 2.08 to 2.39 s (8 tries). There was no
election in 30 idle seconds. Heartbeats are 150 ms apart, and a follower stands after 2.0 to 2.4 s, with a pre-vote.
openraft offers the heartbeat interval as the time-out of an append. One sync of a slow disk exceeds that, so we use 3 s.

## Old images

A restored block image shows no sign of its age, and neither does a rotted *last* record, which looks like a torn write.
At first such a disk was believed after the grace, so an entry was lost if the silent voter held its only other copy.

After a reboot this can't be decided. Say C goes down, B's disk is imaged, A and B commit an entry, A dies and B is
put back. The disks of B and C are then byte for byte those of a power cut at the moment of the image that A didn't survive. One
history must wait and the other may go on.

| option | verdict |
| --- | --- |
| believe the disk after the grace | what we had. It can lose a confirmed submission |
| always wait for a silent voter | safe, but with one voter of three dead, a mere restart of an agent would stop the cluster |
| distrust a disk that is behind another's | misses the history above, and stalls on honest lag |
| the boot id, stamped in the file | proves nothing against a file system that is rolled back while the machine is up |
| **a hash of the file in `/dev/shm`** | built. It settles every restart without a reboot, and the rest wait unless one old image can do no harm |

The price is that three voters that all reboot need all three back, or an admin's `--trust-disk`. Five still go on
with one dead. We chose a stall with a message over a lost confirmation. A member moves its bookmark only once it is proven. It
rewrites its file at every start, so otherwise a second start would find an old image proven.

The test of an image used to watch for a leader only within the grace. It now watches past it, with and without a reboot.

## The limits that remain

- Two images put back at once, or a machine put back with its memory, are still believed while another voter is silent.
- With one voter of three wiped and another dead, the group waits for the dead one. It does not guess.
- If all voters answer, the group goes on from the best log among them, even when two of three disks were wiped.
- A backup from the time when its member was the only voter knows of nobody to ask. If its seeds are silent and no
  other member calls while it listens, it leads a group of one beside the real group.
