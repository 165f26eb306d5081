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

Work is 20 ns for an update, and 5 µs plus 4 ns for each of a block's cells for a task. Least squares over 1,500 legs of the catalogue gave 22.6 ns and 149 µs for blocks of 32,000 cells, with 10% of
scatter. The forecast's legs gave 28 to 30 ns and 260 to 270 µs for blocks of 57,000. My first guess, 12 ns and 10 ns a cell, counted a nearly dry member as a fifth of the wettest.

## The list depends on the machines

I looked for a list that doesn't. With a fixed look-ahead of some thousand members, memory would follow the running ones only if no member outlived its first legs. With a fixed number of cells, sixteen machines
would get eight large members. So the width is a *choice*: a task writes it, and all nodes read it. It is then in the log of reads, which saves, reshards and `verify` already carry, and the engine
needed no change. What is recorded is the decision, so a small ensemble has one list on any machines.

## The lengths of legs

| rule | what is wrong with it |
| --- | --- |
| all equal | a heavy member advances no faster than a light one, and runs on alone |
| in proportion to the work left | all members pass through their simulated time together, so a storm in the seventh hour is found when most of the run is over |
| **in proportion, but never below a usual leg** | light members end early, and heavy ones show early. The estimate is the latest pace times the time left, which is too high at a storm's peak |

The first two rows are reasoning, and were not timed. The first wave on eight cores took 18 of the forecast's 24 members, and the six that were left over made it 85 s against the line's 71. A wave now takes
all members if they are at most half as many again as its width.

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

So where spreading may come, the longest leg is now a usual one for each of a node's workers. That should shorten the second row to under 2 s. **It has not been timed.**

## Figures

| case | the line, of 0.6.1 | legs | in kernels |
| --- | --- | --- | --- |
| the forecast, `run` on 16 cores | 71 s on 8 cores, with 446 s of CPU | 25 s, with 378 s of CPU | 94% of the cores' time is CPU time |
| the forecast on four machines of four cores, before heavy members were spread | not timed | 35 s, with 1.6 GB sent | 79% |
| the forecast's list | 403,000 tasks, and 8.5 GiB between two nodes | 2,300 tasks, and 0.5 GiB | |
| 1,000 events of `bench/catalogue.py`, seed 2, on four nodes of four workers | not timed | 24.2 s in all, of which 22.7 s from the first task | legs fill 94% of the 22.7 s, and 89% of the whole |

The fall in CPU time includes changes to the kernel. Eight machines of four cores, 5,000 events, 64 cores, separate runs for each member and Python were not timed.

## What stands in the way

- **A spread member is in kernels for half of the time.** It keeps the 16 blocks of its legs, which is one for each core here, and its hottest block took up to 16 ms a task. One walk also
  waits for the surveys of all three in turn. Overlapping their parts of the nodes would hide more, for more rims. That is untried.
- **Legs and spread members don't run at the same time,** since a leg keeps a worker for far longer than a sweep may wait.
- **A nearly dry member still counted for 3.7 s of work against the wettest one's 65,** and took 4.5 s. All members but three cost about as much together as the two heaviest.
- **A slow node holds the others up** once they are two rounds ahead, until its share shrinks. A list has no way to read whichever value comes first, and a replay could not repeat that.
- **Rain from rasters gives no guess of a member's weight,** so a forecast's members start as they are listed, and heavy ones may share a node until they show.

## Questions for real machines

A lease of eight cores can't stand in for several machines of eight. How long does the heaviest member of `outlook` at scale 16 take on 1, 2, 3 and 5 of them, and where do the rounds of legs wait?
