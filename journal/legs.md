# Legs: a member lives on one node

## The problem

[The first design](flood-ensembles.md) put all members' blocks in one line, cut it every four rounds, and had all members wait for one read in each round of 32 steps.
A forecast of 20 members took 271 s on one machine and 405 s on sixteen. Each block moved 15 to 30 times, and workers were in kernels for 4% of the time.
Every node also walked every member's tasks: 403,000 for a forecast of 24 members and 850,000 cells, which this page calls *the forecast*.

Times are from one shared machine whose other cores were compiling, and most are single runs. Trust shares and counts more than seconds.
Stand-in machines had links of 2.9 ms a round trip and 770 Mbit/s.

## Options

| option | verdict |
| --- | --- |
| charge for moves, and keep the line | not built. All members would still wait for one read every few milliseconds |
| a run for each member | timed by hand before this work: twice as fast as the line on four machines. Not built: it gives nothing to `run`, to Python or to a GPU, needs a second way to join maps, and starts processes for each of 5,000 events |
| **legs** | built. One task takes a member's ordinary solve on by some counted work |

## How a solve pauses

The solver's own variables (its clock, its grid, its surveys) were never written down, and they change with every feature. So a leg saves only the nested flow's written tiles and
the log of its reads. To go on elsewhere, the program starts from the top with its tasks left out, as a restarted node does. The live flow is kept as a cache, so only a move or a loss pays for that.
Copying the forecast's state of 54 MB takes 9 to 13 ms a leg, which is 1 to 2% of the legs' time.

A tile's size is fixed when it is declared, which is two rounds before anybody knows what the leg will need.

| option | verdict |
| --- | --- |
| room for every block | a river wakes a few blocks in a hundred, and saves would write all the zeros |
| stop the flow at the task that would overflow | needs a thread for each member, or loses the cache |
| **a leg's target is the member's whole work so far** | the state is then a function of the target alone. A state that doesn't fit is simply not written, the status asks for more room, and the next leg goes on from the cache or computes the same again |

Files have the same trouble with sizes. So a nested flow's early exports go straight to the node's early part, under the rule that no save is sealed before they are safe. Their names and
sizes reach the outer list with the member's summary. The legs themselves waive the audit, and the kernels inside them are audited.

## Workers

Idle workers take tasks from the flow that is first in the outer list. That alone would leave a heavy member on one core until all the light ones had ended. So a leg that is more than one
worker's share of its node's round is *urgent*, and the workers of later legs run its tasks before their own. Time in which a leg's worker only waits is not counted as kernel time.

## Counted work

Work is 24 ns for an update, and 5 µs plus 2 ns for each of a block's cells for a task. Least squares over whole members gave these, with a release build on one core:

| members | blocks | ns for an update | ns for a block's cell |
| --- | --- | --- | --- |
| 200 events of the catalogue | 160 by 200 | 22.4 | 1.4 |
| 40 larger ones | 400 by 252 | 19.0 | 3.8 |
| `outlook` at scale 1 | 160 by 460 | 31.2 | 1.7 |

With the earlier 20 and 4, a dry member of `outlook` took 0.38 of its count and the wettest 1.27.

## Guessing a member's work

A forecast's storm may come in its seventh hour, and until then its member looks dry. So tasks sample 16 cells of 16 of its rasters first, which took 0.1 s of a core for the forecast.

| rule | what it did |
| --- | --- |
| the latest pace, times how much more rain is to come | counted the heaviest member as a quarter of what it was, since dry steps are also long. It was moved twice and then got company. 60 s on four machines of two cores, where its own work needs 44 |
| the period times a power of all its rain | fits the forecast. On the catalogue, the work was from 0.09 to 10 times the guess: a cell can't get wetter than wet |
| **a second costs more with the last hour's rain, up to a limit** | on the catalogue, the work is 0.8 of the guess for the heaviest events and 2.5 for the lightest. The ratio of those that have been heard of corrects the rest |

What is left is the greater of the guess, corrected by the work so far, and the latest pace. Too much is the safer error.

## The list depends on the machines

I looked for a list that doesn't. With a fixed look-ahead of some thousand members, memory would follow the running ones only if no member outlived its first legs. With a fixed number of cells, sixteen machines
would get eight large members. So the width is a *choice*: a task writes it, and all nodes read it. It is then in the log of reads, which saves, reshards and `verify` already carry, and the engine
needed no change. What is recorded is the decision, so a small ensemble has one list on any machines.

## The lengths of legs

The first rule gave each member a leg in proportion to its work left, and a dealer then tried to pack those onto nodes. Two light legs on one node outlasted a heavy one on another, and a move costs more than
a round. So on sixteen machines the heavy members' nodes waited for the light ones. And a slow node could only lose whole members.

Now the legs fit the nodes. Each member has a *lane*, and each lane gets the work that its node does in a round. The lanes and their speeds are recorded choices, so the list may depend on them.

- A member that needs a whole node to end in time gets no company. The others share out what is left.
- Only as many members start as fill the rounds. The rest take no memory and no room in saves.
- A slow node's lane gets shorter legs as soon as its share has changed, and a parked one gets none.
- A node ran one member's three listed legs before the others' first, since it favours a task whose large input has just been written. Its statuses then came three rounds late. A leg now writes its small tile last.
- With rounds of a 64th of the time left, 1,000 events on eight nodes of one worker were in legs for 91% of the time, against 96% before. Each hiccup of half a second stopped all nodes. So it is a 24th.

**Clocks are not used.** A node could report how long its legs took, and the lanes would then follow speeds within a round. But a leg that is computed again after a loss would report another time than the others have read.
Shares are the one record of speeds that a replay repeats.

## Blocks

A wholly dry member of `outlook` at scale 16 took 26 s of one core in the 64 blocks of a flood of its own, and two thirds of that were rims and halos. The heaviest took 450 to 540 s there. So a member gets about four blocks for
each core that its guess gives it, and at most those of one node unless it is large enough to spread. Fewer would not do for the heaviest, whose hottest block then sets the pace:

| the heaviest member alone, on eight cores | 64 blocks | 30 | 20 |
| --- | --- | --- | --- |
| seconds, with a development build | 70 | 64 | 84 |
| seconds in kernels | 535 | 446 | 513 |

## A resume with less memory

A state is one tile, sized for the memory that the run had. A resume must run the legs that are already in its list, so no later choice can help them. States in several tiles would not either, since a leg needs all at once.
Starting the members again would need another list. So a node raises its bound to three times such a state, and later members are sized for the new bound. The live flow, which is as large, was never inside the bound.

## Spreading the last members

The forecast's heaviest member is over a fifth of all its work, so no number of machines gives legs more than a factor of five. Solving the three heavy ones on all nodes in turn would not help:
each has 1,500 sweeps, and a sweep waits for a trip. So they are spread side by side, each on a part of the nodes.

The first version started them again, since that needs no state to be carried over. On eight machines of two cores it took 44 s: 16 s for the light members, and 27 s for the three heavy ones at 58% in kernels.
The heaviest alone on one machine would have taken about as long. So a member is now *adopted*: its calls are made again in the outer list with their tasks left out, and a few tasks copy its tiles out of its state.
That works only because a flood's list is the same on one node as on many.

With adoption the same case took 47 s in a development build, whose kernel is a tenth slower, with the maps of a run on one machine. So adoption alone gained nothing yet, and the trace shows why.

| seconds | what happens | in kernels |
| --- | --- | --- |
| 0 to 18 | the heavy members' nodes are always busy. The others wait for them in each round, whose legs took 1.7 s | about 70% |
| 18 to 25 | the light members have ended, and three rounds of heavy legs are still in the list | about 25% |
| 25 to 46 | three members are spread. The move took 0.5 s | about 50% |

### When it pays

The first rule took a flood on n nodes to be n to the power 0.7 times as fast, and counted no trips. These are single runs of the heaviest member of `outlook` at scale 16 as a flood of its own, on real machines of 8 cores with a round trip of 2 ms.
It has 3 million cells and 2,140 sweeps. Machines differed by a third.

| side of a block | on one machine, s | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| 340 | 40 | | | | |
| 252 by 188, its default | 54 | 53 | 54 | | 43 |
| 128 | 52 | | | 29 | 33 |
| 96 | | | | | 70 |
| 64 | | | | | 53 |

So five machines gain a quarter at best, and can lose. A sweep costs about 7 ms and three mean tasks more than its share of the work. In the ensemble, the legs had ended at 14 s, and the spread members took until 67.
The rule now counts those waits, and half a trip for each sweep of the other members, whose surveys the same walk waits for. It no longer spreads these members. Their bound is then the heaviest one's own time on one machine.

## Figures

| case | the line, of 0.6.1 | legs | in kernels |
| --- | --- | --- | --- |
| the forecast, `run` on 16 cores | 71 s on 8 cores, with 446 s of CPU | 25 s, with 378 s of CPU | 94% of the cores' time is CPU time |
| the forecast on four machines of four cores, before heavy members were spread | not timed | 35 s, with 1.6 GB sent | 79% |
| the forecast's list | 403,000 tasks, and 8.5 GiB between two nodes | 2,300 tasks, and 0.5 GiB | |
| 1,000 events of `bench/catalogue.py`, seed 2, on four nodes of four workers | not timed | 24.2 s in all, of which 22.7 s from the first task | legs fill 94% of the 22.7 s, and 89% of the whole |

The fall in CPU time includes changes to the kernel. Eight machines of four cores, 5,000 events, 64 cores, separate runs for each member and Python were not timed.

### With lanes

These are single runs of b18cfdf9. The real machines were sixteen of 8 cores, and six of them lost over a fifth as much time to other tenants as they computed. On a seventeenth, which was also the client, c6fac59d took 356 s for `outlook` at scale 16.

| case | seconds | in kernels | what holds it |
| --- | --- | --- | --- |
| `outlook` at scale 4, four local nodes of two workers | 45 | 78% | the heaviest member's node is busy throughout. Its maps were those of one node on stand-in machines |
| `outlook` at scale 16, real machines, twice | 103 and 83, which is 3.5 and 4.3 times as fast | 16% | see below. It sent 0.3 GB of tiles, and 28 GB when it was spread |
| 5,000 events of 280 by 350 cells, real machines | 84, and 109 from submit to verified | 58% | four nodes were always busy on the same counted work as the others, and no share changed |

In the second run of the forecast, the heaviest member's node was busy for 67 s and waited for 14. **A light member can't use a whole node.** Its storm lies in one or two large blocks, and its legs of 16 s of counted work took 10 to 13 s on eight
workers, in both runs. Those lanes are filled to 0.8, so that they end early. Filling a lane by its work left, down to an eighth, should win the 14 s where members are too small to be spread. **That has not been timed.** It is commit 744f3cad, which is in the history and not in the code.

### Against a run for each member

`outlook` at scale 4 ran on four stand-in machines of two cores, with a round trip of 2.8 ms, in turn with a run for each member. The host was busy, and all maps were those of one machine.

| | seconds | in kernels | GB sent |
| --- | --- | --- | --- |
| legs | 42.8, 42.9 | 72%, 75% | 0.9 |
| a run for each member | 80.8, 58.2 | 61%, 66% | 2.1 |
| `run` on one such machine | 82 | | |
| the same with c6fac59d, at another time | 206, and 156 on an earlier day | | |

Eight machines of four cores were not timed. The goal there is 11 s, and the heaviest member's 53 core seconds take 13 on one of them.

## What stands in the way

[The catalogue's page](catalogue-at-scale.md) has slow and lost machines, and thousands of members.

- **The heaviest member on one machine** is the forecast's bound: 67 s against 356, or 5.3 times. Nine times needs it on several machines at twice the speed of one, and the best that was measured is 1.4, in blocks of 128.
  A member keeps the blocks of its legs when it is spread, so it would have to be cut again then, or be spread from its start.
- **Legs and spread members don't run at the same time,** since a leg keeps a worker for far longer than a sweep may wait.
- **A nearly dry member** of `outlook` at scale 4 takes 1.0 to 1.3 s of one core, with its start and its maps. The three heavy ones take 24, 38 and 53 s, so that is 2.3% of the wettest and 3.2% of their mean.
