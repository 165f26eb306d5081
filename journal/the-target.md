# The target on 64 machines

## The questions

One machine has rehearsed [the city](rehearsing-the-city.md), the three faults and the catalogue, each on a small scale. Only 64 real machines can answer these:

1. What does the city of 105 million cells take with no option and no trace, from its files to verified maps?
2. With a tenth of the machines at half speed, a rack on notice and a machine lost at 80%, are its maps the same, and how much longer does it take?
3. What does a catalogue of 5,000 events take, with and without those faults, and are its maps the same?
4. How does a smaller town's time fall from one machine to sixteen, beside 0.6.1's on one, and what do the forecast and the lowland take? The same machines answer that in a few minutes, as separate clusters side by side.

## The method

The machines were AMD with AVX2, of 8 virtual cores, in 16 racks of four, with a round trip of 2 ms. A 65th was the client. **Each figure is one run,** of a release build without link-time optimization, with no option and no trace.
The city was timed by `bench/climb.py --only '*'`, and the catalogue by `submit --out` and `verify`. The median machine lost 1% of its time to other tenants, and the worst up to 22%.

`bench/afflict.py` held six machines at half speed from the submit on, gave a rack notice at 40%, and stopped a machine in silence at 80%. Those faults alone take 9% of the cores' time.

There were two builds. The first had [slowed films](slowed-films.md), which were found to give false peaks while it ran, and were taken out. **So its city is not the product's.** The second is the code of 1b898863.
The catalogue ran only on the first. One event that was tried has the same steps and updates in both.

## The result

| | seconds | goal | core-hours | with the faults | times as long | goal | maps |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **the city** | **423** | 200 | 60 | **915** | **2.16** | 1.2 | all 9 the same |
| the city with slowed films | 261 | | 37 | 382 | 1.46 | | all 9 the same |
| **the catalogue** | **459** | 420 | 65 | **583** | 1.27 | 420 s | 25,003 maps and tables the same |

All three goals are missed. No run rolled back, and all passed `verify`. The two cities' maps were compared by their checksums with each other, and with no run on one machine.

| seconds | the city | with slowed films | the catalogue |
| --- | --- | --- | --- |
| steps, and billions of updates | 176,924, 1,951 | 70,654, 1,210 | 206 million, 5,329 |
| the floor by arithmetic, at 7.4 cycles an update on 512 cores | 11 | 7 | 31 |
| the floor by trips | 11 | 4 | |
| today's kernels on 512 cores, with no wait | 175 | 107 | 332 |
| to check, upload, start and load | 16 | 13 | 3 |
| to step and write the maps | 397 | 239 | 445, of which 75% in kernels |
| to fetch and verify | 9 | 9 | 11 |
| saves | 37 | 17 | 37 |

**The city needs fewer steps and fuller rounds, and neither would do alone.** A film on one cliff sets three quarters of its steps. With those gone it took 261 s, and its cores were still in kernels for only 43% of the time.
Against [the last run's 490 s](where-the-time-goes.md#with-slowed-waves-and-smaller-blocks), the start fell from 28 s to 16, and a round from 41 ms to 36. Those were other machines, and that run had a trace.

**The catalogue is bound by its kernels.** It was [sized](catalogue-at-scale.md) at 42 core-hours of 0.6.1 on another processor. Here one event took 0.6.1 19.1 s in place of 13.7, which makes about 58. The two new builds took 19.5 and 20.9 s for it.
So on these machines a storm's updates are no cheaper than they were, and the whole gain is in using the machines. The model of the dealer had given 85 to 88% in kernels, and was too hopeful.

## Why the faults cost so much

Stand-ins had given [1.17](three-faults-at-once.md), and I believed that the real figure would be near it. The city's log shows these:

| from submit, s | what happened | pace, against that with no fault |
| --- | --- | --- |
| 20 to 210 | The slow machines got no work, and then shares again. Two others were left three times for a poor link, which a lack of cores can look like | about 0.8 |
| 215 | The rack left, with no work redone | a pause of 10 s |
| 220 to 400 | No share changed | 0.7, falling to 0.4 |
| 400 to 600 | A machine that other tenants slowed got a smaller share. One of the six was then found at 26%, and left | 0.3 |
| 570 to 880 | [No save was made](bugs/saves/copies-yielded-without-end.md) | |
| 630 to 690 | The loss. Its machine had two nodes, and their save was 70 s old. They replayed on that slowest machine, which had just been taken back and had the only free cores | none |
| 690 to 905 | | 0.45 |

Two causes are known: the starved saves, which are mended, and [a sick machine that is taken back](three-faults-at-once.md#left-taken-back-and-left-again), which is not. The catalogue left the same two machines five times.
**Most of the loss is the slow pace between those events, and that was not traced.** My guess is that every round waits for whichever machine is slowest just then, and that a share can't follow that.
A machine that is stopped for 4 ms in 8 also delays each of its trips, whatever its share. A faithful stand-in needs the tunnels and the tenants, and the rehearsal had neither.

## From one machine to sixteen

The same machines then ran as separate clusters side by side, with the second build, at scale 16. Each run on one machine had a machine of its own, and used `run`. So the two builds ran at the same time on like machines, and not in turn on the same ones.

| seconds to verified maps | `town` | `outlook` | `lowland` |
| --- | --- | --- | --- |
| c6fac59d on one | 347, 357, 363 | 354, 356, 384 | 263, 331, 463 |
| one | 215, 242, 244 | 178, 188, 206 | 122, 127, 135 |
| two | 114, 119, 126 | | |
| four | 89, 91, 97 | | |
| eight | 68, 73, 75 | 65 | |
| sixteen | 44, 45, 51 | 119 and 128 in one cluster, 75 in another | 159, 160, each ending on one node |
| times as fast on sixteen, and the goal | 7.9, 6.5 | 3.0, 9 | 2.1, 4 |

Each flood had the same maps in all runs of one build. The town's 7.9 is no gain over the 4.1 to 4.6 of [an earlier cluster](where-the-time-goes.md#what-stands-in-the-way), whose machines were faster: it took 34 and 39 s there, and c6fac59d 158.
Slower cores hide more of each trip. The forecast took twice as long in one cluster of sixteen as in that of eight, and I don't know why. The lowland is a quarter slower than on one machine, against a promise of 5%.

## A county of 125 million cells and 72 hours, on paper

The city's cores spent 106 ns for each update, with all waits. A flood of like size takes that for each of its own, while a round has more work than trips.

| cells, and the rain throughout | updates for each cell and hour | steps | on these 64 machines |
| --- | --- | --- | --- |
| 20 m, like an event of the catalogue | 220 | 120,000 | 7 minutes |
| 5 m, taken as four times that | 880 | 490,000 | 28 minutes |
| 3 m, likewise | 1,500 | 820,000 | 47 minutes |
| 1 m, like the city's cloudburst | 11,000 | 7.6 million | 6 hours |

So the design's 30 minutes hold for cells of 5 m or more under ordinary rain, with no fault. Memory is no bound, at 140 MB of cells a machine. One film on a cliff could double any of them.
