# Sizing runs by their work

Figures are from 12 virtual machines of 8 cores, one run each unless they say otherwise.

## What was wrong

A run's size was fixed when it was submitted, at an equal share among the modelers. With forty of them that is two cores,
whatever the run. In a first trial of `bench/standing_modelers.py` with whole counties, 0.2.0 had finished all 140 rivers and
ensembles after 146 s. Two counties were still on their two cores at 345 s, with 92 cores idle, when I stopped it. The benchmark's
counties are now half as long, so that this tail is not all that it measures.

## The rule

A run gets its size when it starts. Its share is in proportion to its estimated work, among all that is queued or under way, so
that the backlog ends together. It gets at least an equal share among the runs, and at most half the cluster if another modeler
is there, since runs are never preempted. A program that can't tell its work keeps the old rule.

A run that doesn't fit the free cores could wait or shrink. Shrinking at once is bad under a backlog, where a county would take the first
two cores that came free. Never shrinking leaves a run waiting beside 36 idle cores because its share is 48. So it shrinks once nothing has
started for as long as shrinking would cost it, which needs no constant. I reasoned this out, and did not time the alternatives.

## How many cores a flood can use

The benchmark's small river on 0.2.0, in seconds from its first task to its last:

| nodes x workers | 2 x 1 | 2 x 4 | 2 x 7 | 5 x 7 | 12 x 7 |
| --- | --- | --- | --- | --- | --- |
| seconds | 23.0 | 12.6 | 14.0 | 11.0 | 12.0 |

Too few cores cost it a factor of two, and too many cost it nothing that the noise shows. They cost the others, though. The old
estimate gave a core to 32,000 wet cells, from the inflow's volume, so a river with a quarter of this flow got two cores on any cluster.
But a river is thin, and wakes a line of blocks across the grid however little it carries. So the estimate now counts blocks.

| constant | now |
| --- | --- |
| 32,000 wet cells a core | two blocks a core. The solver already chooses blocks to suit the flood |
| 400 million updates a core | a second of work a core, at 300 million updates a second |
| standing water covers a quarter of the grid | gone: it may wet every block |
| inflows spread 2 m deep, signals go at 12 m/s, 64 bytes a cell | kept |

The estimate is rough. It gives the small river 13 core seconds, which takes 18 on one core and 35 in kernels on two busy machines.
On three stand-in machines of 2 cores, the quarter river now gets all six cores in place of two. That took 12.7 to 14.4 s against 10.9 to 14.9, three
runs each in turn, but at a load average of 120, so it shows the size and not a gain.

## Forty modelers

120 small rivers, 20 ensembles of eight and 4 counties arrive within 20 s, with seed 1. Times are the median and the worst, in seconds.

| build | all done | an hour | wait | turnaround | a county's turnaround | core seconds in kernels |
| --- | --- | --- | --- | --- | --- | --- |
| 0.2.0 | 187 | 2,766 | 27.9, 118 | 65.9, 172 | 165, 172 | 7,295 |
| this sizing and [a quicker start and end](around-a-run.md), with the old kernel | 145 | 3,567 | 25.7, 108 | 58.1, 139 | 123, 139 | 7,691 |

Small runs go first, so the gain has a price: the ensembles' median wait rose from 26 s to 74, and the counties' from 62 to 91.

**The rivers are the limit.** A run has two nodes on two machines, so that it survives a loss. A small river then takes 23 to 28 s on
its two cores, and 18 to 22 s on one core of a build machine, since it waits for 2,900 trips. The 120 rivers hold the whole cluster for about
70 s, and the kernel with local steps saves a river only a sixth. So no order or share reaches 2.5 times the old rate, which is 75 s.
What would is a second node that only keeps the saves, and takes no core. That is not built.
