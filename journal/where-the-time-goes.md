# Where a flood's time goes on separate machines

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

## What stands in the way

**The small town waits for rims.** A round takes 12.5 ms, of which its kernels need 3 and a trip 1. The survey is off the path. But 64 blocks on 128 cores leave a machine no inner block to work on meanwhile, so its work, the packing and the trip add up.
Machines were in kernels for 16 to 36% of the time, and each round waits for the busiest. It needs smaller blocks at the cuts or a deep halo there, and above all fewer steps: slowed waves gave a quarter as many, and [were wrong](light-steps-and-slowed-waves.md#that-rule-was-wrong).

**The large town follows its slowest machine.** Each round waits for whichever machine has just lost its cores. Shares changed five times in the first five minutes, once to 5% for six machines, and one machine was left as sick. Not all of those can have been right, and I have not
traced which were. The survey is back on the path, probably since the cliff's film keeps the signal from being calm. Its kernels alone would take the whole 200 s, with 239,000 steps.

**The forecast's tail is its spread members.** Its legs had done about half of all work by 12 s. The members that were left were then spread, and took 55 s for about 750 core seconds, with a ninth of the cores at work.
If three such members had stayed in legs, on a machine each, they would have needed a little over 30 s. So spreading probably lost here: its rule counts no trips for the sweeps that are left. That is the first thing to try.

**The catalogue is too short to judge.** Its steps took 12 s, and machines waited for the rounds' statuses and for the list for a quarter of the time. Starting, fetching and verifying took 8 s more.

**The lowland gains from no second machine.** On one machine a round takes 2 ms, which is one round trip. The run found that out, and shrank from 15 nodes within 7 s.

**Storms gained nothing on one machine.** [On 32 cores](../docs/performance.md#floods-on-one-machine), `county` is 9% slower than with c6fac59d, and `river` 19%. Walls and banks cost more than the cheaper copying has won back. The river's loss is not traced.
