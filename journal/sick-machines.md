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

**Remembering.** A time-out alone would let some run pay for each retry, so the leader tries the machine itself. Three passes 1.7 s apart let a machine back in that was slow in every other second, and the run that went back to it took
15% longer than beside a dead one. It now needs six in a row, closer together. That was not timed again.

## Mild slowness

Each of these was found in the trace of one run with a machine at half speed.

| what held the shift up | the change | before, after |
| --- | --- | --- |
| Five seconds of evidence, and a first save that was taken to need five | 1.5 s if kernels compute and the run has lost half a second. That save is priced by its bytes | a flood: 1.22, 1.16 |
| In a ring the others ran 5 s ahead before they waited, and all that had been walked | A slow machine's load counts as what it would need to keep up | a list: 1.27, 1.21 |
| A second shift came while the slow node was still before the first | The last node must have passed it, and not node 0 | |
| Idle machines had no speed, and a window needed 20 tasks | The last speed stands, and long kernels end a window too | an ensemble: 1.98, 1.36 |
| Among many machines some fast one is always the busiest | The busiest tenth are left out of the peak, which replaces windows of up to 16 s | |
| The walk was 16,384 tasks ahead, which was four fifths of the run | Below | |

### The walk's lead

[Bounding it by time](shifting-lists.md) had been rejected: some lists need a long lead, and workers also idle beside a slow machine, so widening for idle workers gives the lead away just when it is needed. The two differ in their history.
A list that needs more is short of tasks from the start, or has an idle worker that waits for no other node. So the bound grows after 0.5 s at first, and after 4 s once it has kept the workers busy.

It is only for programs that report their progress, since the others' progress is known only from the walk's end. A grown bound never shrinks, or a program with phases would lose 4 s in each.

## Measured

Five machines of one core stood in on one busy host, and the slow one was stopped and woken every 10 ms from the third second. **Each figure is one run,** unless it lists more, and equal runs differed by up to 15%. All had the same results.

| seconds | no fault | dead | 2 times slow | 5 | 20 |
| --- | --- | --- | --- | --- | --- |
| a flood | 37.5 | 48.6 | 43.6 | 52.2 | 52.8, and 51.1 if it leads |
| the same, before the changes for mild slowness | 40.0 | 47.7 | 48.6 | 52.2 | 49.8 |
| an ensemble of 24 | 26.0 | 38.7 | | | 39.2 |
@ROWS@

Floods of 6.2 to 6.6 s, one after the other:

| beside | the first | the second and third |
| --- | --- | --- |
| a core that is shared five ways; if that machine leads | 10.9; 10.9 | 7.2 and 7.2; 7.3 and 7.3 |
| syncs of 0.5 s; if that machine leads | 9.6; 9.7 | 7.4 and 7.3; 7.4 and 7.8. Before, 9.6 |
| a disk with 20 MiB free | 6.5 | 7.4 and 7.4 |

@MANY@

## What is left

- An ensemble's heaviest member sets its length, and its legs are listed three rounds ahead. So a shift acts late there.
- A sick machine keeps its vote, and may lead. The runs above show little harm.
- A machine that is its zone's last keeps a node, with a small share. A keeper in its place would spare the run its pauses.
- Bursts of under about 0.3 s may pass every checkup. They then count as mild slowness.
- A checkup has one thread, so a quota that allows one core in eight passes it once the run has left. Each such relapse doubles the rest.
