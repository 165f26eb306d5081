# A catalogue on many machines, with faults

## The problem

The target is 5,000 events that take c6fac59d about 40 core-hours, in 7 minutes on 64 machines of 8 cores. A machine is lost at 80%, a tenth are at half speed, and a rack gets notice.
No ensemble had been timed beside a slow or a lost machine. A smaller catalogue had been [in kernels for 58% of the time](legs.md#with-lanes) on sixteen real ones, with four nodes always busy.

Times here are single runs on a shared machine with four or five threads to each of its other cores. Equal runs differed by up to a quarter, so the dealing was judged [by a model](#the-dealer-at-full-size).

## The catalogue

`bench/catalogue.py FOLDER --side 400 --minutes 450` has storms of 7.5 hours at the median on 200,000 cells. Longer storms were preferred to more cells, which would have needed about 100 GB of maps.

One event took c6fac59d the same processor time sequentially, on one worker and as a member, within 1%. So 40 random events ran sequentially, on a Xeon with AVX-512.

| estimate | core-hours |
| --- | --- |
| the sample's mean, times 5,000 | 42, with a standard error of 7 |
| by a fit to duration and rain, whose residual is 9% | **41.8** |
| the same from another 40 with `--minutes 360`, which gave 33.1, scaled by that fit | 40.7 |

The median event takes 20 s and the longest 340. Results are 1.08 MB an event, and 30,000 files in all. A state is about 10 MB.
One event took 11 s as a member of 0.7.0, against 13.7. So the kernels alone need about 235 s on 512 such cores.

## Faults

These are 400 smaller events on eight stand-in machines of one core. All runs of a build had the same maps and tables, and verified.

| seconds | before | with short first rounds | with all of this page |
| --- | --- | --- | --- |
| no fault | 61.7 | 57.8 | 60.7 |
| one machine at half speed | 65.4 | | |
| one lost at 80% | | 61.3 | |
| half speed, a notice at 40% and that loss | 89.0 | 75.3 | 83.0 |

The missing cores alone would make the last row about 1.2 times as long as the first. Its maps were not compared in the first column.
A loss redid at most 2% of the tasks, and no other node restarted. **But all nodes wait for it** once they are two rounds ahead, which was about 5 s here.

**The host of a moved node was judged slow.** The moved node gets no share, but still runs the legs that are listed, on its host's cores. The host was cut to 40% for the rest of the first run. It is no longer measured meanwhile.

### A slow machine

The manual said that an ensemble gets little relief beside a machine of half speed. That did not show: its share fell within 11 s in every run, and the lanes followed.

| `outlook`, with the first node at half speed | seconds | with no fault | if work followed speed at once |
| --- | --- | --- | --- |
| scale 1 on 8 machines of 1 core | 19.8 | 16.9 | 18.0 |
| scale 4 on 4 of 2 | 46.9 | 39.7 | 45.3 |
| scale 1 on 2 of 4 | 14.3 | 8.6 | 11.4 |

What it costs is the delay, which had two causes of the ensemble's own.

- **Three rounds of 2 s were listed at once,** and a slow node needs 12 s for those. A round is now at most an eighth of all before it. In the model, that takes 12 s off the catalogue's 353.
- **New speeds took four reads in a row.** Each one's task waits until a worker of the first node ends a leg. One read in each round now has the speeds.

The stand-ins could not show the gain of either: the three rows then took 14.1, 46.0 and 10.6 s, against 12.9, 31.8 and 6.9.

**Only shares can tell the list of a slow machine.** I looked for a way to record measured times as a choice. But a node that dies after sending one to some readers would make another for the rest, and agreeing on one is the coordinator's job.

## The dealer at full size

A build whose legs only counted their work listed all 5,000 events for 64 lanes of 7 workers, with the real pacer and dealer. A script timed that list on model machines, of which six were at half speed, and all lost 5% of their time at random.
Each member's true work was its count times a log-normal factor. The figures are the part of the cores' time in kernels, which can be 95% at best. The last two columns have no slow machine, and work that is off by 8%.

| rule | work off by 8% | by 15% | 300 events on 8 by 7 | on 16 by 1 |
| --- | --- | --- | --- | --- |
| before | 87.3 | 81.9 | 88.8 | 85.3 |
| **legs of 0.6 of their cores' time** | 88.4 | 84.6 | 93.0 | 89.3 |
| 30% more members than fill a lane | 88.4 | 83.5 | 90.1 | 88.2 |
| 0.6, and reading three rounds late | 90.7 | 86.1 | 91.9 | 90.8 |

A member of one block can use one core. When its leg was a whole round long and its work dearer than counted, it was slower than the rounds, and among 700 members one always is. Reading later gains a little more, but adds a round to each fault's delay.
Longer rounds, fewer rounds near the end and other margins changed the figures by no more than the model's own scatter, which is about 2 points.

A member that asks for a whole node keeps its full pace, since nothing else would fill its lane. A unit test showed that after the model's runs.

## Around the legs

| cause | change | gain |
| --- | --- | --- |
| The command read the terrain's first rows for each member, to see that it has a height | once for each terrain | `submit` takes 0.9 s, against 8.0 and 9.8 |
| Each event was a site of its own, since its duration differs | durations don't count, unless there is an inflow, a level, a boundary, a weir or a kept state | three cores spent 22 and 28 s on checks, and now about 1 |
| Every member's depths went to one envelope, on the first member's node. That is 4 GB, and most of it near the end | each lane has a heap, and heaps are joined in pairs | not timed. It may be what kept four nodes busy, since that grid had four pieces |
| The lists for return periods lay on that node too | each piece has a group of its own | not timed |
| A node left one core in eight for messages, so 87.5% was the most that could be in kernels | an ensemble with a member for each core takes those too | two stand-ins ran 8 workers each. Not timed on cores of their own |
| A forecast of 24 members took 55 machines | at most a node for each member, below 4 million cells | 24 machines |

## What stands in the way

- **All lanes go at the pace of the slowest one whose share is wrong.** Shares change for 6% or more, after seconds, and each change doubles the evidence for the next. Late in a run a shift also waits for the walk's next stop, which is up to a 32nd of the list away.
- **30,000 small files took 10 s to fetch** on one machine, of which 6 were in the system, and 2.3 s to verify. `submit --out` downloads members as they end, but each file is synced and renamed only at the end.
- **A forecast keeps its machines** when only its heavy members are left.
