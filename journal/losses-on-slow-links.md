# A loss every ten seconds, on slow links

## The problem

One of five machines lost power every 10 s, and an empty one joined 3 s later. Links carried 200 Mbit/s, or 23 MB/s of payload, and a node's part was 26 to 33 MB. The flood needs 35 s with no fault. It was 55% done after 60 s, and no save had committed for 23 s. A run of 0.6.1 was 90% done after 70 s, so much depends on when the losses fall.

## The floor

| step of a recovery | floor | measured after the changes |
| --- | --- | --- |
| until the machine is late | two heartbeats: 1 s | 1.1 to 1.3 s |
| restoring its part on the spare machine. The rest of the detection hides behind this | 1.4 s of bytes | 1.5 s |
| redoing the unsaved work, on one core | one and a half saves | 2.3 to 3.3 s |
| a save | 1.4 s of bytes, or 1.6 beside the tiles | 2.2 s. Writing the part takes 0.3 s before the first byte is sent |

So a cycle of 10 s leaves 4 to 5 s of work, on four machines. One in five losses hits the spare, and is free. That makes 2.1 to 2.4 times.
The unsaved work feeds back: if a save doesn't commit between the replay and the next loss, the next replay is longer still.

## What each change gave

Single runs, with the same order of losses.

| change | effect |
| --- | --- |
| Copies yield to tiles, first form | Saves cost next to nothing, but took 3.3 to 7 s. 80% done after 100 s: worse |
| The form that was kept, and no save in a short replay | 87% done after 100 s. Once a replay was long, the old interval put the next save off for 10 s |
| Young's interval, a rule of half that counts no standstill, and one connection on a full link | done in 78 s |

**Yielding.** A copy on six connections filled the link's queue of 50 ms, and every rim waited in it.

| a copy's rate | a save takes | workers in kernels meanwhile |
| --- | --- | --- |
| no limit | 1.9 to 2.3 s | 65% |
| 20 MB/s, set by hand | 1.8 to 2.0 s | 85% |
| found by its round trips, with the kernel's pacing of each connection | 3.6 to 4.0 s | 89% |
| **the same, paced by the copy itself** | 2.1 to 2.5 s | 84 to 87% |

With no save it is 92%. The kernel's pacing gave each connection a sixth of the rate, and the receiver reads them in order, so a copy fell to 3 MB/s whenever it widened.
My first rule also took one long round trip for a queue, and held a copy to 10 MB/s on a link with no limit. A queue must now stand for 60 ms.
I had expected the price of a save to matter most. Its duration matters as much, since that sets the unsaved work.

**No save during a short replay.** [Such a save](saves-during-a-replay.md) holds the versions that are kept for the replay, so parts were 55 to 70 MB. They queued behind the repair of the last save, on the one link that the replay needs, and took 6 to 7 s.
It now comes only if the replay and a save would not fit before the next loss.

**No move that the next loss would undo.** Giving a parked node its share back cost 4 s, and left no spare for the next loss. A move is now priced with two saves, against the time between losses.

## Results

With three orders of losses, 9fc9b1a9 took 2.40, 2.34 and 2.23 times as long as with no fault, and its maps were right. The longest times without a save were 12, 12 and 35 s.
In the last, three losses followed a calm, so the mean time between losses hid the danger. A save now also comes at once if none has committed since the last loss. That was not timed.

## A restart and the other nodes' parts

A restart abandons the save in progress. I considered keeping the others' acknowledgements, and adding the restarted node's part once it has caught up. That commits no sooner than a new save would, since both wait for the same part, and it saves less.

What was wasted were the bytes. A backup now keeps what it has of an interrupted copy until the next offer, which takes what is unchanged. So saves that are each cut short add up. That does nothing for this flood, whose wet tiles all change. It is tested, and was not timed.

## Known issues

- **Less than half is saved during an early recovery.** It stays. No save can be called saved while the lost node's part has one copy, and making the second takes as long as the restore.
- **A notice under `--copies 3`.** Twelve real clusters had no recovery, and the simulator redid no work. What did show, with notices 50 ms apart, was 493 tasks called saved of 605: the nodes moved between the last save's commit and its confirmation. The move now waits for that.
  Work that is done on too few machines is still not saved, as the manual says.
- **Machines on notice stay for a stopped run whose save is lost.** It stays. The missing machine may return within the notice, and the other parts are then needed.
- **A run that loses its leader and all its machines.** It stays. A voter that has never restarted could vouch for the record, but [one that is put back with its memory looks the same](open-bugs-of-clusters.md#a-wait-that-cant-be-ruled-out).

New faults gave every seed of the simulator another meaning, and 4 of about 85,000 then failed for older reasons. A vigil's order was lost with its machine's connection. A last save lay in fewer zones than the one that it replaced. Twice a stall named tiles that were safe.
Two gaps were the checks' own: they forgot a manifest that a process had read before its file was lost, and that a node which only serves may do without a part that has no task.

## What is left

- Understudies wait for two missed heartbeats. A probe of the node that all wait for could start them 0.5 s sooner, which is a tenth of a cycle's work.
- A copy could begin while its part is still being written, for 0.3 s a save.
- The replay runs on one core while four wait. Only smaller nodes would change that.
