# Telling a slow machine from noise, among many

[A later page](three-faults-at-once.md) has newer figures. It explains the hundred machines' 1.48, the slow link and the second recovery.

## The problem

On 64 real machines, most of which lost 2 to 10% of their time to other tenants, [a large flood](where-the-time-goes.md#what-stands-in-the-way) changed its shares five times in five minutes, and left one machine as sick. No trace of its windows was kept.
So I scripted such a cluster: bursts of 0.3, 2 and 6 s, the longest on six neighbours at once, under uneven work and with saves of 4 s. It showed the same faults, and one more.

| four runs of 200 s, and three | before | now |
| --- | --- | --- |
| shifts with only bursts | 1, 0, 0, 2 | none |
| machines called sick | 0, 2, 3, 0 | none |
| seven machines fall to half speed among the bursts | the first shift after 13 s relieved 2, 4 and all 7. The last also cut 4 sound ones, and 4 were called sick | one shift after 22 to 34 s relieved just those 7 |

There were three causes.

- **The run had one streak.** Among 64 machines some other one is slow in every window, so it never ended. One machine's single burst was then believed on the others' evidence, and a true change was diluted by all that came before it.
- **The busiest tenth was left out of the peak,** so that single windows would show a gain. That promised gains where another machine was just as busy.
- **A machine was left once it had cost a second,** while leaving cost that run ten times as much.

## The options

| | outcome |
| --- | --- |
| Longer windows among more machines | That was 0.6.1. It slows every true alarm too |
| Learn how long this cluster's bursts last, and wait twice that | Not built. It knows nothing at the first burst, and needs its own memory and limits |
| **A spell for each machine, and a wait that grows with the run** | Chosen |

A spell counts only windows with news of that machine. So the gain is needed only over a whole spell, where noise averages out and the true peak will do. An unheard machine is taken to go on as before, and an idle one has said so.

Before a shift or a leave, a run bears what the change would cost, but at most 2% of its length. A run of 40 s acts as soon as it did. **The price** is the last row above: a long run acts later, and loses up to that 2%.

A share could fall to the square of the speed. That is meant for slow cores, whose caches may be small too. Time without a core is no longer squared, which took a machine at half speed from a share of 0.39 to 0.49.

## On real machines

The questions were these. What do healthy machines' windows look like? Is half a share or none better beside a machine that often has no core? Are a real slow machine, disk and link left?

Eight machines of 8 virtual cores ran the first 600 s of `town` at scale 16, as 8 nodes of 7 workers. Every run had the same maps. **Other tenants took up to 60% of some machines,** for seconds or for minutes, and that swamped all else.
Over 278 windows of half a second, on equal shares:

| the worst machine's kernels had a core for | 85% | 74% | 65% | 55% | 46% | 37% |
| --- | --- | --- | --- | --- | --- | --- |
| the part of all workers' time that was useful | 45% | 36% | 31% | 24% | 20% | 16% |
| the busiest machine's load | 66% | 58% | 54% | 51% | 50% | 46% |

**The run goes at the pace of its worst machine, though none is busy.** Each round passes through every machine, and waits out its gaps. I had assumed that the peak load shows what a slow machine costs. Here it promised under 6%, and so a machine that had 65% of its cores kept its share for a minute.

| | seconds, or positions a second |
| --- | --- |
| eight machines, with no share changed | 20.6 to 35.8 s in five runs |
| the six that had been least disturbed | 17.1 and 18.8 s, in turn with 21.6 and 32.3 on eight |
| a machine with 40% of its cores, before and after its share fell to 41% | 1,500 and 1,700 |
| such a machine, after its share fell to nothing | the pace followed the next worst, at 1,500 to 2,300 |
| eight busy loops on one machine, which left its kernels 60% | 20.6 and 22.2 s, as in the quietest other run |

So a run in which no machine is busy now gives such machines no work, and takes its gain from the table's law. **That rule was written from these traces, and has not run on real machines.** Only a forced form of it did, once, in the run of 32.3 s: two other machines then lost a third of their time.
The flood is small for eight machines, so some of the six's gain is not from their calm.

Busy loops did no harm, probably since the guest's scheduler lets a waking thread go first. A node can't tell them from other tenants, so the rule drops such a machine needlessly. That costs at most a tenth. The steal counter of `/proc/stat` would tell them apart.

| a fault, once each | what the run did | seconds |
| --- | --- | --- |
| 64 busy loops on one machine | left it after 8 s | 27.0 |
| a disk of 2 MiB/s | went round it after 5 s, and left it after 9 | 33.8 |
| a link of 20 Mbit/s | **left it only after 28 s,** and for losing packets | 58.9 |

The timing of links missed that one. I guessed that the probe's handshake had failed in a deep queue. But stand-ins with queues of 5 and 1,500 ms were both left within 3 s, so the cause is not known. The run stood still for seconds at a time, so the link may have been too idle to count as full.

## The goals on stand-ins

Five machines of one core ran the flood of [the earlier tables](sick-machines.md#measured), with the fault from the third second, or from the start for a disk or a link. The host ran three to eight threads for each of its other cores, so equal runs differed widely.
Each figure is against the fault-free run of its round, which took 35.1 to 38.8 s, with 153 to 166 s in kernels. All runs that ended had the same results.

| trouble | three runs | median | goal | seconds in kernels |
| --- | --- | --- | --- | --- |
| a dead machine | 1.26, 1.30, 1.44 | 1.30 | | 151 to 170 |
| half speed | 1.16, 1.22, 1.49 | **1.22** | 1.2 | 166 to 226 |
| half speed for 2 s in 4 | 1.11, 1.16, 1.32 | 1.16 | 1.2 | 155 to 193 |
| 5 times slow | 1.34, 1.35, 1.42 | 1.35 | 1.43 | 160 to 164 |
| 20 times slow for 1 s in 2 | 1.26, 1.39, 1.40 | 1.39 | 1.43 | 158 to 173 |
| half speed, for a list of 27 to 31 s | 1.18, 1.20, 1.27 | 1.20 | 1.2 | 146 to 172 |

On a quieter host, one run at half speed took 1.14 times as long, and one with the earlier rules 1.19.

A second series had fault-free runs of 95.5, 26.7 and 36.9 s, so its own ratios say little. These are seconds, beside a dead machine's 45.8 to 52.7 above.

| trouble | three runs | median |
| --- | --- | --- |
| 20 times slow | 47.4, 53.9, and unfinished after 100 | **53.9** |
| a disk of 2 MB/s | 42.6, 45.8, 56.5 | 45.8 |
| a link of 20 Mbit/s | 42.0, 46.6, 58.3 | 46.6 |

The two worse runs at 20 times slow each had a second recovery, and three or four shifts. Their logs were not kept, and two more runs left the machine just once. It may have been given up as lost first, and have had its node back when it answered.

**A tenth of 100 machines at half speed still misses its 1.15.** A ring of sleeping tasks took 96.2 s against 65.1, once. The first shift relieved only six of the ten, and by too little, since a sleeping kernel's speed is mostly noise.
So machines with half the evidence now come along, and the load decides the share of such kernels again. That was not timed. Kernels that compute would need 100 cores.

## Smaller faults

- **A node stayed on a disk that the run was leaving** (seed 920000936, `--focus strain`). My guess had been a copy that the disk held up. In truth the run had paused for a last save before a reshard, no node is moved meanwhile, and that save needed the disk. Leaving now gives the reshard up.
- **A machine was taken back between bursts.** It rested, and then passed three trials. Now it is tried twenty times over the whole of its 10 s. Healthy machines have one checkup for all of those, since each takes a core from their runs for 0.2 s.
- **A test's sound machine was left,** once, on a host with eight threads to each core. Its kernels only slept, so their speed was noise, and a single bad checkup was enough for a verdict. Where the other kernels don't compute, it now takes three in a row.
- **The simulator's longest test had not become slower,** though it took 315 s for 125. A thousand of its seeds need 87 processor seconds, against 75 in 0.6.1, so the rest was the other tests' load. A third of that goes to checking each save on the disks, and the rest is spread thinly. I cut its 12,000 seeds to 4,000, since the rare path that they were for is now common. But that also meets fewer faults, so they are back.

## What is left

- A machine with no work shows no speed. It gets its share back only once the others are busy.
- Steal that moves from machine to machine can't be dodged by shares. Only slack between the machines would hide it, such as a deeper halo.
