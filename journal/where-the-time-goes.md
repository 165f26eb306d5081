# Where a flood's time goes on separate machines

[The target](the-target.md) has later runs.

## The questions

One machine of 32 cores can stand in for eight small ones, and no more. These need real ones:

1. What does c6fac59d take on one machine of 8 cores for `town`, `lowland` and `outlook` at scale 16? The goals are ratios to that.
2. On sixteen such machines, and on 64 for the city of 105 million cells, what do the workers wait for, and how far is that from the limit?
3. After the redesign of rounds and ensembles, what is left?
4. With slowed waves, blocks that follow the machines and the new judging of slow ones, what does the city take from submit to verified maps, with no option set?
   Where do its seconds go beside the limit, and are healthy machines still taken for slow?

## The method

The machines have 8 virtual cores (four with two threads each, AMD with AVX2), and a round trip of 2 ms. Their traffic passes tunnels that cost about 10 processor seconds for each GB. They differ in speed by up to 30%, and a few lose a sixth of their time to other tenants.

A trace keeps only its first 2 million events, which is under a twentieth of the large city's. So each node now sums up the whole run too: the time in each kernel, and each time in which none of its workers ran any, by the last tile that arrived in it.
[bench/phases.py](../bench/phases.py) prints the tables from that. The time in the system, on disks and on the wire is from each machine's `/proc`. Processor time says little, since idle workers spin.

**The limit** is the greater of two figures. One is the useful cell updates at 7.4 cycles each, which is what their arithmetic needs, on 2.5 GHz and all cores. The other is one trip of 1 ms for each round of 16 steps.
Neither is reached by any code that we know, so the table also has the time that today's kernels would take if no core ever waited.

## One machine

Seconds for `run`, on four machines at the same time:

| flood, at scale 16 | c6fac59d | median | with walls and banks (3fe62971) |
| --- | --- | --- | --- |
| `town`: 4 million cells, 133,700 steps | 308, 334, 354, 360 | 344 | 371, 406, 458, 483 |
| `lowland`: 553,900 steps | 221, 224, 232, 255 | 228 | |
| `outlook`: 24 members | 309, 320, 336, 382 | 328 | |

## Before the redesign

These are single runs of 3fe62971, with no option but `--trace`.

| | `town`, scale 400 | `town`, scale 16 | `lowland`, scale 16 |
| --- | --- | --- | --- |
| machines offered, and taken | 64, 58 | 16, 5 | 16, 8 |
| **seconds from submit to the end** | **803**, verified | **219** | **157** |
| steps, and billions of updates | 238,927, 2,481 | 133,679, 65 | 553,885, 38 |
| the limit by arithmetic, on all machines | 14 | 1.5 | 0.9 |
| the limit by trips | 15 | 8 | 35 |
| today's kernels on all machines, with no wait | 327 | 38 | 24 |
| *when half, 90% and all of the machines had* | | | |
| begun their first task | 20.0, 20.1, 20.2 | 0.3, 0.3, 0.3 | 0.3, 0.4, 0.4 |
| loaded the ground, and begun to step | 33.7, 33.7, 33.8 | 1.3, 1.3, 1.3 | 0.4, 0.5, 0.5 |
| ended their last step | 791.1, 791.2, 791.3 | 216.7, 216.8, 216.8 | 155.4, 155.4, 155.4 |
| packed their last map | 794.8, 794.8, 794.9 | 216.9, 216.9, 216.9 | 155.5, 155.6, 155.6 |
| *the share of the taken cores' time* | | | |
| in steps | 46% | 56% | 30% |
| a whole machine waits for rims | 18% | 11% | 24% |
| a whole machine waits for the survey | 15% | 11% | 9% |
| it waits for anything else | 1% | 0% | 3% |
| some of its workers have no task, beside one that has | 17% | 22% | 33% |
| in the system and the tunnels, which overlaps those | 5% | 7% | not measured |
| a disk is busy | 1% | 3% | not measured |
| GB of tiles sent, before packing | 1,337 | 32 | 79 |

**There is no tail between machines,** since all take each round together. The tail is inside each round, and shows as waiting. In the large city, machines were in kernels for 35 to 59% of the time, and each round waited for the one that had the storm or the lake.
Seven were given smaller shares for being slow. Four of those had lost 3 to 15% of their time to other tenants.

**Machines mostly waited, and their kernels were slow too.** With no wait at all, the large city would still miss its 200 s. An update took 170 cycles there, so both have to change.

**The large city takes 239,000 steps, and not the 134,000 that its lake needs.** At that scale the quarry has a cliff of 28 m, and a film that falls off it has 15 m/s. I first took that for a fault of the new walls.
A crop of the cliff took 21,490 steps with c6fac59d and 21,212 with the walls, so it is not.

## After the redesign

This is 2a22fc6e, with [legs](legs.md), [bands in lockstep](flood-lockstep.md), [long batches](long-batches.md), [light steps](light-steps-and-slowed-waves.md) and [lower fixed costs](fixed-costs.md).
**The machines were of another kind,** with AVX-512, and about twice as fast. They were also noisier: of the 48 that I looked at, most lost 2 to 10% of their time to other tenants, and two over 20%. So compare shares with the table above, and not seconds.

| on one of them, at scale 16 | c6fac59d | 2a22fc6e | times as fast |
| --- | --- | --- | --- |
| `town` | 161, 169, 289 | 180, 198 | **0.9** |
| `lowland` | 143, 160, 180 | 75, 83 | 2.0 |
| `outlook` | 220, 230, 289 | 130, 159 | 1.6 |

The runs below are single ones. The maps of those three floods had the bytes of one machine's.

| | `town`, scale 400 | `town`, scale 16 | `lowland`, scale 16 | `outlook`, scale 16 | 5,000 events |
| --- | --- | --- | --- | --- | --- |
| machines offered, and kept | 64, 63 | 16, 16 | 16, 1 | 16, 16 | 16, 16 |
| **seconds from submit to verified maps** | **683** | **108** | **81** | **71** | **22** |
| times as fast as c6fac59d on one, and the goal | | 1.6, 6.5 | 2.0, 4 | 3.3, 9 | |
| the limit by arithmetic, on all machines | 14 | 1.5 | 0.9 | 0.7 | 1.4 |
| the limit by trips | 15 | 8 | 35 | | |
| today's kernels on all machines, with no wait | 194 | 25 | 4 | 12 | 8 |
| *when half, 90% and all of the machines had* | | | | | |
| begun their first task | 13.2, 13.4, 13.5 | 1.0, 1.0, 1.0 | 7.0, after shrinking | 1.6, 1.7, 1.8 | 2.7, 2.7, 2.7 |
| begun to step | 25.5, 25.6, 25.6 | 1.6, 1.6, 1.6 | 7.0 | 1.6, 1.7, 1.8 | 2.9, 3.0, 3.2 |
| ended their last step | 669.2, 669.4, 669.4 | 106.0, 106.0, 106.0 | 78.2 | 68.3, 68.3, 68.3 | 15.1, 15.2, 15.3 |
| packed their last map | 672.8, 672.9, 673.1 | 106.1, 106.1, 106.1 | 78.2 | 68.4, 68.5, 68.7 | 16.5, 16.5, 16.5 |
| *the share of the kept cores' time* | | | | | |
| in steps | 30% | 24% | 82% | 17% | 55% |
| a whole machine waits for rims | 27% | 50% | | 32% | |
| a whole machine waits for the survey | 10% | 1% | | 24% | |
| it waits for anything else | 2% | 1% | 1% | 10% | 27% |
| some of its workers have no task, beside one that has | 30% | 24% | 16% | 17% | 17% |
| in the system and the tunnels, which overlaps those | 6% | not measured | | | |
| a disk is busy | 1% | not measured | | | |
| GB of tiles sent, before packing | 1,457 | 73 | 4 | 28 | 0.7 |

## With slowed waves and smaller blocks

This is d748ab04, with [slowed waves](light-steps-and-slowed-waves.md), [blocks that follow the machines](rounds-between-machines.md#blocks-by-the-machines), [lanes](legs.md#the-lengths-of-legs) and [the new judging of slow machines](slow-among-many.md).
**These are single runs of a release build without link-time optimization,** with no option but `--trace`. The machines were AMD with AVX2, as in the first table, where the city took 803 s. Its 683 s were on a faster kind, and no older build was timed on these.
While the city stepped, 51 machines lost under 2% of their time to other tenants, and the worst two 10 and 11%.

| | `town`, scale 400 | `outlook`, scale 16 |
| --- | --- | --- |
| machines offered, and kept | 64, 63, of which 62 had blocks | 64, 55, of which 24 had a member |
| **seconds from submit to verified maps** | **490**, where the goal is 200 | **58** |
| steps, and billions of updates | 174,912, 1,936 | 458,361, 30 |
| the limit by arithmetic, on all machines | 11 | 0.2 |
| the limit by trips | 11 | |
| today's kernels on all machines, with no wait | 172 | 2.7 |
| *when half, 90% and all of the machines had* | | |
| begun their first task | 17.3, 17.4, 17.4 | 0.8, 0.8, 0.8 |
| begun to step | 27.8, 27.9, 27.9 | 1.3, 1.5, 1.5 |
| ended their last step | 476.4, 476.6, 476.6 | 7.0, 35.7, 56.9 |
| packed their last map | 478.7, 478.7, 478.8 | 57.0, 57.0, 57.0 |
| *the share of the kept cores' time* | | |
| in steps | 37% | 6% |
| in loading and maps | 2% | 0% |
| a whole machine waits for rims | 6% | |
| a whole machine waits for the survey | 21% | |
| it waits for anything else | 2% | 8% |
| some of its workers have no task, beside one that has, or it has none left | 33% | 86% |
| in the system, which overlaps those | 7% | not measured |
| a disk is busy | 1% | not measured |
| GB of tiles sent, before packing | 996 | 0.3 |
| GB of saves sent to backups | 108 | 1.4 |
| GB on the wire, in all | 447 | not measured |

The city's 28 s before its first step were 10 to check and upload 0.3 GB of files, 3 to start, 4.6 in the one task that finds the edges, and 10.5 to load the ground. After its last step, maps took 2 s, fetching 2.4 GB with the trace 7, and `verify` 4.

**No healthy machine was taken for slow in this run.** Shares changed once, 34 s after the submit, and two machines then got no blocks. Other tenants were taking 72% of the time that each of them asked for.
One of the two was left after 185 s, which restarted one idle node and did not slow the others visibly. The stated cause was its link, at 48 MB/s against 251. It still lacked three quarters of the time that it asked for, and a tunnel needs cores, so that was probably the true cause.
The cluster took it back 64 s later, and no machine was sick at the end. The forecast had no shift.

**Not measured:** the city with a lost machine, and with no trace. Neither flood's maps were compared with those of another run.

## What stands in the way

**The large town's kernels alone take the 200 s.** They need 88,000 core seconds, which is 203 s on the 434 workers that had blocks, since a machine keeps one core of eight free. Starting and ending take 41 s more. So no cure of waits can reach the goal on these machines.
An update takes 114 cycles, where it took 170 in the first table, and [it has no hot spot](cost-of-an-update.md#what-stands-in-the-way).

**A film still sets its step.** The run's note names one cell with under 5 cm of water, at up to 12.8 m/s, for about 75% of the steps. The steps fell from 239,000 to 175,000, but the lake's true waves need only 134,000.
So slowed waves can't help here until falling films no longer set the step, and [braking those more](light-steps-and-slowed-waves.md#cliffs) makes the foot of a cliff too slow. [Slowing them](slowed-films.md) gave false peaks on long chutes.

**Its rounds take twice their work.** A round took 41 ms, of which the mean machine's workers needed 19 and the busiest one's 26. Waits for the survey are now the largest, but there were only 1,541 surveys, where long batches alone would have 1,367.
So they are probably waits for whichever machine is behind. No one machine was that: in 45 looks at the status, none was named more than six times. Two causes are likely, and neither is proved, since the trace ends about a tenth into the steps:

- The busiest machine averaged 9.4 tasks of 19 ms in a round, on 7 workers. Such a task is too small to be shared in bands, and two in a row take 38 ms. Three more had as few blocks. Cutting dear blocks finer, or sharing a round's last tasks, is the first thing to try.
- That machine and the third busiest lost 10 and 11% of their time to other tenants, and kept their shares. With 2a22fc6e, shares had changed five times in five minutes, and one machine was left as sick. Whether the judging is now too patient is not known.

**The small town waits for rims.** With 2a22fc6e a round took 12.5 ms, of which its kernels need 3 and a trip 1. [Smaller blocks and workers that stay awake](rounds-between-machines.md#the-result) left 9 to 11 ms, and with slowed waves the flood took 34 and 39 s on sixteen machines, or 51 with a trace.
The best is 4.6 times as fast as c6fac59d on one, where the goal is 6.5. Rims' trips were 62% of the critical path, which stays on the noisy machines. Such machines now get no blocks, but the small town was not timed with that. Only a deep halo would take the trip out of each round.

**The forecast takes as long as its heaviest member on one machine.** Here 21 members had ended by 9 s, and the other three ended at 36, 49 and 57 s, while the rest of the machines were idle. The last one's workers were busy for 53 s.
Members of this size are no longer spread, since [five machines gain a quarter at best](legs.md#when-it-pays). The goal of nine times needs that member twice as fast on several machines, and the best that was measured is 1.4, in smaller blocks than its legs have.
The run also took 55 machines for 24 members, and 31 of them had no leg.

**The catalogue waits for its slowest machines, and for its files.** [With lanes](legs.md#with-lanes), 5,000 events of 280 by 350 cells took 109 s on sixteen noisy machines, with 58% in kernels. Four nodes were always busy, and no share changed. The first task began after 8 s, and 30,000 files took 16 s to arrive.

**The lowland gains from no second machine.** On one machine a round takes 2 ms, which is one round trip. The run found that out, and shrank from 15 nodes within 7 s.

**Storms gained little on one machine.** [On 32 cores](cost-of-an-update.md#where-it-stands), `county` is 1.0 to 1.1 times as fast as with c6fac59d, and near what its formulas allow. `river` had lost a fifth because nearly every task was cut, and is now 1.2 times as fast.
