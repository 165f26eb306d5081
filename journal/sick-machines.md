# Leaving and remembering sick machines

## The problem

On five machines of one core, a dead one made a flood take 1.35 times as long, and one that ran a twentieth of the time up to 13 times. Its counters stood still in every other second, which ended the streak that new shares
needed. Where shares did change, they were not enough: with an eighth of a share, a machine five times slow still cost 1.61 times, since every exchange waited for its next turn. And nothing was remembered, so each short run paid again.

## The limit

Four machines in place of five cost 1.25. A machine at half speed costs 1.11 if work follows speed at once, and each second before that adds half a second.

## The options

| | outcome |
| --- | --- |
| A tiny share on the slow machine | 1.61 times, as above. It still walks, reads and holds copies |
| Understudies that race the slow machine | Not built. A late node gets its links back whenever it calls, so a slow one that keeps calling would starve its understudy. They could gain the restart and the replay, about 1.3 s |
| A last save, and then a move | The save needs the slow machine. A run asks for one only if over 20 s are unsaved, and doesn't wait for it |
| **Restart its nodes, as if it were lost** | Chosen |

**When.** Windows that must all agree fail for bursts. So each machine has an account: the time that its kernels have lost at under 0.3 of the usual speed, less what the run would lose without it. The run leaves once that
reaches a second, which is about what leaving costs. By that rule no pattern of bursts can cost much more than the machine's absence, once the machine has failed a checkup.

**Whose fault.** A kernel that sleeps looks just like a stopped process: the kernel's counters of waits and switches can't tell them apart, and a node's timers fall into step with the stops. So a suspect and two controls run a fixed loop for 0.2 s.
On a starved host the controls are slow too. A long kernel is now measured while it runs, or a task of a second would hide a machine twenty times slow for twenty.

**Remembering.** A time-out alone would let some run pay for each retry, so the leader tries the machine itself. But three passes 1.7 s apart let a machine back in that was slow in every other second, and the run that went back to it took
15% longer than beside a dead one. So it must now [pass every trial for 10 s](slow-among-many.md#smaller-faults).

## Mild slowness

A shift now needs 1.5 s of evidence in place of 5, if the kernels compute and the run has lost half a second. A clean window no longer ends a streak. The busiest tenth of the machines are left out of the peak load, which replaces windows of
up to 16 s among hundreds. In a scripted story, a tenth of 100 machines at half speed then cost under 1.15 times. On real processes that was not enough, and the traces showed why.

These changes followed. Each figure is one or two runs with a machine at half speed, as a multiple of the time with no fault. The streak has since become [one spell for each machine](slow-among-many.md).

| what holds the shift up | the change | without, with |
| --- | --- | --- |
| Until a save has been timed, it is taken to need 5 s | Price it by its bytes | a flood: 1.21, 1.16 |
| In a ring the others run 5 s ahead before they wait, and all that has been walked | Count a slow machine's load as what it would need to keep up with the fastest. Against the median it took 5 s, since its neighbours are held up at once | a list: 1.27, 1.21. The first list was twice as long |
| With that, a second shift came while the slow node was still before the first | The last node must have passed it, and not node 0 | the list: 1.21, 1.10 |
| Idle machines have no speed, and a window needs 20 tasks | The last speed stands, and long kernels end a window too | an ensemble: 1.98, 1.36 |
| A script of pure kernels had walked four fifths of its run, and took 1.83 times as long | Bound the lead, as below | a stencil: 1.69, 1.16 |

### The walk's lead

[Bounding it by time](shifting-lists.md) had been rejected: some lists need a long lead, and workers also idle beside a slow machine, so widening for idle workers gives the lead away just when it is needed. The two differ in their history.
A list that needs more is short of tasks from the start, or has an idle worker that waits for no other node. So the trial's bound of a second grows after 0.5 s at first, and after 4 s once it has kept the workers busy.
It is only for programs that report their progress, since the others' progress is known only from the walk's end.

Its first timed run was on an overloaded host, and showed nothing. These are single runs of the Rust `heat` on five machines, with one at half speed, in seconds:

| a task takes | no fault | without the bound | with it |
| --- | --- | --- | --- |
| 0.2 ms | 39.8, and the same without the bound | 47.6 | 46.7 |
| 0.6 ms | 32.4 | 37.7 | 35.3 |
| 2.2 ms, so that the whole list fits the window | 17.8 | 30.1, with no shift | 20.7 |

### A slow machine's statuses are slow too

With windows of half a second, a machine that ran a ninth of the time sent no status in every third one. It then looked idle, so the window showed no imbalance. A reshard needs that in four windows of five, and never came:
a test's run went on for 198 s at a sixth of its pace. I first blamed the checkups, and a log of each window showed the cause. Now a window counts for neither side of a machine that it has no news of.

## Measured

Five machines of one core stood in on one busy host, and the slow one was stopped and woken every 10 ms from the third second. **Each figure is one run,** and equal runs differed by up to a quarter. All that ended had the same results.

| seconds | no fault | dead | 2 times slow | 5 | 20 |
| --- | --- | --- | --- | --- | --- |
| a flood, before this work | 33.7 | | 41.1 | 54.4 | |
| a flood | 40.0 | 47.7 | 48.6 | 52.2 | 49.8 |
| a list | 51.3 | | 65.0 | | 67.6 |
| a script | 23.2 | | 28.9 | | 30.5 |
| a flood, with the first of the trials | 37.5 | 48.6 | 43.6 | 52.2 | 52.8, and 51.1 if it leads |
| an ensemble of 24, likewise | 26.0 | 38.7 | 51.6 | | 39.2 |

Floods of 6.2 to 6.6 s, one after the other:

| beside | the first | the second and third |
| --- | --- | --- |
| a core that is shared five ways; if that machine leads | 10.9; 10.9 | 7.2 and 7.2; 7.3 and 7.3 |
| syncs of 0.5 s; if that machine leads | 9.6; 9.7 | 7.4 and 7.3; 7.4 and 7.8. Before, 9.6 |
| a disk with 20 MiB free | 6.5 | 7.4 and 7.4 |

On 100 stand-in machines a ring of sleeping tasks took 46.8 s, and 84.7 s when ten of them slept twice as long. No share changed, even with the trials. The likely cause is that the ring let the fast nodes run to its end without waiting,
and falling behind counts only for kernels that compute. A list in which each task reads other machines' tiles took 48.0 and 54.0 s, of which 43.1 and 52.5 were computing. One shift relieved all ten. That too was with the trials.

## What is left

- An ensemble's heaviest member sets its length, and its legs are listed three rounds ahead. So a shift acts late there.
- A sick machine keeps its vote, and may lead. The runs above show little harm.
- A machine that is its zone's last keeps a node, with a small share. A keeper in its place would spare the run its pauses.
- Bursts of under about 0.3 s may pass every checkup. They then count as mild slowness.
- A checkup has one thread, so a quota that allows one core in eight passes it once the run has left. Each such relapse doubles the rest.
