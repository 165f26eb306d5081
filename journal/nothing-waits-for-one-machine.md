# Nothing waits for one machine

## The problem

0.7.0 survived a dead machine, and not a slow one. Models testing real clusters lost a confirmed save to a notice beside one slow link or disk, and saw runs stand still for over a minute.
Each policy for slow machines began with "if all nodes run", and repairs had none of those policies. Each move began with "if all copies are made". So the rules that get a run off a slow machine were
switched off just while the run waited for one.

## How a lagging copy finds a second candidate

| option | outcome |
| --- | --- |
| A fixed deadline that doubles, and then another backup | Not built. A copy that is begun again loses what it has sent. On paper one of 15 s takes 2 + 4 + 8 + 15 s, and so loses a race with a notice of 25 s that it won before |
| One more backup beside the slow one | Not built. It needs no diagnosis, but halves the rate where the sender's link is the limit, so the same copy takes 28 s. Nodes also report only all their copies at once, and a run of protocol 11 could not say more |
| **At the deadline, measure. Go round only a machine that is found slow** | Chosen. The links' timing and the disks' meters exist already, and a large copy is left alone |

The deadline is the 2 s after which a disk is suspect. The exception is a disk with nothing to compare it to, as in a repair, where only one disk writes. It is spared on trial, once between two commits.
A false alarm then costs 2 s, and may move a restoring node to a machine without free cores.

## When a node may move

The gates on all nodes and all copies stood for one need: a move takes a folder out of reach, and must not take the last copy of a part with it. `Run::can_do_without` asks just that, for one node.
The record says which machines have had each part, so a new coordinator can answer too. The answer can be wrong after a disk was emptied. The folder that was left is then found by the usual search, and a node
leaves each machine only once meanwhile, so that the search ends. Ordinary drains keep the old gate for their first 2 s.

## Reserves

A live run's copies lie with its processes. That failed a run of one node beside a slow disk, and the last worker beside three idle voters.

| option | outcome |
| --- | --- |
| Stop a run that has one worker left, so that a repair copies its save | Not built. The run could no longer compute on, as the manual promises |
| Have the agents copy the last save as files | Not built. It is a second way to hold a save, and no later save would be made |
| **A keeper on each further machine that the copies need** | Chosen. Backups, stand-ins and commits need no change, and saves go on |

Scouts are nearly the same thing, and could become reserves. They were left, since they also decide when nodes move.

## What the simulator added

With these rules the old seeds passed, but for one, and I took the design for whole. [A new focus](../crates/sim/src/hardship.rs) then failed 20 of 1,000 seeds.

| what it found | the change |
| --- | --- |
| The only process that stays is on the slow machine, so it is the only backup to choose | Beside a slow machine, one that drains doesn't count, so reserves are added |
| The slow machine is the only one of its zone, so the copy must go there | A node that drains puts speed before zones. No node restores there while others drain |
| A lone node's first save waits for its own disk, so its keeper has written nothing to compare with | The trial |
| A run stands wholly still behind one tile, sends nothing, and so has no link timed | Messages in flight count as traffic |
| A roll-back restarts a node in place. For an instant its machine has no node, which ended the emptying of that machine | A restart in place leaves the machine as it is |
| Two slow disks of four were spared and used again at every look | No disk is spared that would be used again at once |
| A sync failed, a slow save took 100 s, and a sync failed on another machine. That failed the run | The last machine gets its 5 s too |

With the old coordinator, the finished focus fails 107 of 1,000 seeds. Of the first 30, 17 lose a save to a notice and 13 wait for the slow machine. One of 3,000 plain seeds finds the save that has one copy beside a voter.
It does not find the zone that was shunned or the small run's gap of 22 s, which is within what it tolerates. It has no early exports, stores or rates of copies.

## Results

Single runs of the testers' scripts, with a debug build on a loaded machine.

| case | 0.7.0 | now |
| --- | --- | --- |
| Two of seven get notice beside a link of 10 Mbit/s | 25 s, and the save is lost | 5 s |
| The same beside a disk of 0.25 MB/s | 25 s, and the save is lost | 1 to 2 s |
| A notice beside a machine that is known to be sick | 25 s, and 6 parts short | 1 s |
| A node crashes on a spared disk, or the run is resumed | 20 tasks in 75 s | 300 tasks in 4 to 6 s |
| The longest gap between saves of a run of one node | 22 s | 5 s |
| The first save of a flood with snapshots, after its disk turns slow | none in 63 to 100 s | 14 s |

Under a heavier load, 2 of 7 runs of the first case still took all 25 s, though neither lost its save. In the one with a log, the link was found slow only at the third timing, after 9 s. Why the first two missed it was not traced.
A repair that empties a machine now counts an idle slow link too, and times a doubtful one again at once, moving no node meanwhile. All of 12 further runs took 4 to 5 s.

## What is left

- A link under five times slower than the others is not found, nor is a link that is slow one way on a machine which sends much the other way. A copy over it still waits, and can lose a race with a notice if its part is large:
  `known_issue_a_copy_that_races_a_notice_goes_round_a_link_that_is_only_a_few_times_slower`. Both ways without a diagnosis, above, lose other races. A threshold of two while machines drain was not tried.
  It needs real links, since a wrong verdict empties a sound machine in the middle of the notice.
- Only one disk is spared on trial between two commits, so a repair beside two slow disks may still wait for the second.
- If the slow machine has the only copy of a part, the run waits for it.
- A node's final results still go through its own disk.
