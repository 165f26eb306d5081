# Why the large city's rounds take twice their work

## The problem

`town` at scale 400 took [490 s on 64 machines](where-the-time-goes.md#what-stands-in-the-way), of which its kernels need 203. Four causes were suspected, and none was proved. One machine can't run that flood, so this page goes by four smaller things:

- that run's trace, which has all tasks of the first 318 rounds, and its status, which has each node's time in kernels for every 10 s;
- the counts and processor times of 200,000 tasks of `town` at scale 16;
- a model of the dealer, which is given those costs stretched over 37 by 37 blocks and 63 nodes;
- a model of the rounds, with seven workers a node, trips of 3 ms and tasks that vary by 15%.

## What the real run shows

| from submit, s | a round, ms | the mean node's work | the busiest one's | what bounds it |
| --- | --- | --- | --- | --- |
| 28 to 35 | 140 | 18 | 40 to 140 | one machine that had lost most of its cores |
| 35 to 40 | | | | two moves, of 41 and 458 blocks, which stop all for 1.7 and 2.6 s |
| 41 to 57 | 65 | 18 to 33 | 55 to 80 | the storm, whose blocks take 20 ms where the others take 4.7. No block moves for 262 rounds |
| 57 to 60 | | | | a move of 539 blocks, which stops all for 3.1 s, and leaves 47 ms against a mean of 26 |
| 150 to 476 | 36 | 17 | 26 | the node with ten of the lake's blocks, and two to four machines whose tasks take 1.4 to 1.8 times as long as before, for minutes |

**The waits for the survey are no cause.** Nodes that have little work run ahead until they need a survey, and wait there for the busiest. In the storm the median node was up to 0.9 s ahead.

**A move cost twice what the dealer reckons.** A block's tiles are 5.8 MB, and the last of them arrived after 1.6 s. Its first task on the new node then took 1.1 to 2.8 s, in place of 0.1. That task looks for walls, and reads the terrain around the block.
The terrain is in strips, as GDAL writes it by default, so a block needs the whole width of its rows: 10 MB, from one of two machines that serve all the others. The same made the first load take 10 s, with 1 to 2 s for a block that needs 0.1 s of a core.

**The dealer went by wrong costs.** A block's load is that of its last task, and a batch that ends at a change of rain ends with a short task. Loading and storing are most of such a task, so all blocks look alike. The move at 57 s came just after such batches, and took the lake, the storm and the rest for 3 to 2 to 1, where they were 3.2 to 3.8 to 1.
In whole tasks the lake was also too cheap. A fit gives 2.23 ms for a whole update of a block of 256 by 256, 0.59 for a light one, 0.87 for storing it and 0.23 for the rest. So the fixed part is half an update, where the dealer had one and a half.
The number of walls adds nothing to the fit.

## The rounds

These are from the model, in ms, after the storm. The lake's blocks take 17 ms and the others 5. Its first figure matches the real run.

| the lake's block is dealt as so many others | the busiest node's work | a round | with the lake's tasks in two bands | and three machines 1.6 times slow |
| --- | --- | --- | --- | --- |
| 2.2, as it was | 26.7 | 32.9 | 28.7 | 28.7 |
| 2.9, by the fit | 20.1 | 27.3 | 21.9 | 27.1 |
| 3.4, which is right | 17.6 | 25.0 | 20.7 | 28.3 |

So right costs should gain a sixth, and bands for tasks that fill most of a round as much again, though [they did not](#what-was-built). Slow machines take most of that back, unless their shares fall.

## The dealer

These are from its model, in seconds for 3,014 rounds, of which an even deal with no moves would need 77. A move is taken to stop all for 0.12 s, and 0.04 s for each block that the busiest node sends or gets.

| | in rounds | in moves | in all | cut sides |
| --- | --- | --- | --- | --- |
| no moves | 148 | 0 | 148 | 572 |
| as it was, with 1.3 s more for the terrain in each move | 100 | 28 | 128 | 572 |
| **with the terrain at hand** | 100 | 12 | 112 | 572 |
| and weighed four times as often | 99 | 15 | 114 | 578 |
| and at half the price | 96 | 22 | 117 | 577 |
| and small moves between neighbours, weighed beside new cuts | 98 | 17 | 115 | 580 |
| each node has a patch in each half of the grid | 94 | 11 | 104 | 890 |
| or in each quarter | 88 | 5 | 93 | 1,266 |

**I had expected a quicker dealer to gain most, and was wrong.** The storm changes every 70 rounds, and a move lasts as long as 30. Only cheaper moves help.

Patches in each quarter would spare the moves, since a storm then falls on all nodes. They were not built. They have 2.2 times the rim, which costs 5 s of those 19 in packing and tunnels alone. They leave no inner blocks to compute during a trip, and tie each node to four times as many others.
That is a loss in every round after the storm, and only real machines could show which is greater.

Measured times can't steer the dealer, though they would cure wrong costs and slow machines at once. [A restarted node would measure other ones](python-arrays-and-errors.md#uneven-members-not-built), and walk another way.

## Before the first step, and after the last

| | s | what it is |
| --- | --- | --- |
| `submit` | 10 | Here it takes 9.2 s, of which 7.4 are one thread's. That asks whether the first depths are really levels, and reads the terrain with its roofs under all the dry land on its way to the lake |
| the edges | 4.6 | One node reads every strip, for its two ends. It takes 2.2 s from a local file |
| the ground | 10.5 | All nodes read their strips from two machines |
| `fetch` | 7 | 2.4 GB, with the trace, at the speed of the link |
| `verify` | 4 | It takes 1.1 s without the walk of 15 million tasks |

## What was built

The host was busy throughout, so equal runs differ by up to a third. Stand-in machines are 2.5 ms apart, with 800 Mbit/s between each pair. The runs of each row took turns, and those on stand-ins gave one machine's maps.

| change | measured on | before | after |
| --- | --- | --- | --- |
| **`submit` reads no terrain under dry land** | the city, to three agents | 10.6, 9.6, 9.1 s | 3.5, 3.4, 3.3 |
| **every machine fetches a wide raster in strips whole,** and dry blocks read no terrain for their first water | `town` at scale 100 on eight stand-ins of one core: to the first step | 6.0, 6.4 s | 5.3, 5.1 |
| | of which the edges | 2.4, 2.6 | 1.5, 1.4 |
| **the dealer passes over short tasks, and has the fitted costs under rain** | the first 520 s of `town` at scale 16, on four stand-ins of two cores, with the other changes | 14.2, 16.0, 18.0 s | 13.7, 17.6, 17.3 |
| two bands for a task of over 8 ms that fills 60% of a round (fb0ef1ac) | its first 420 s in nine blocks, on two stand-ins of four cores | 25.4, 21.7, 19.1 s | 29.2, 24.8, 27.1 |

**The strips.** Machines pass the file on to each other, while the nodes go on reading parts of it from its holders. So the fetch overlaps with finding the edges, and a slow disk holds nothing up. It costs each machine the file's size on its disk, up to 1 GiB for a run.
Stand-ins have a link for each pair, so their holders are no bottleneck, and they show only a part of the gain. What it spares a move was not timed. A tile with the terrain around each block would have cured the moves alone, and changed the list.

**The dealer's costs show no gain on that small flood,** and no loss. They stand on the fit and the model of the rounds. The model of the dealer, whose lake is cheaper, gains nothing from them in all.

**The bands were taken back.** Their time in kernels rose as much as the run's, and the share of the cores' time that was useful stayed at two thirds. The model had given two bands 58% of a task's time each, and helpers that come at once. The host's noise may have hidden a gain, so real machines might judge otherwise.

**On 64 real machines,** one run had all four changes, the bands too. `submit` took 5.7 s in place of 10, the start and the load 7.6 in place of 18, and `fetch` and `verify` 8.5 in place of 11, with no trace this time.
Kernels had 45% of the cores' time while it stepped, against 38%. That build also had another step for films, and gave slow machines smaller shares, so it says nothing of the dealer or the bands by themselves.

## What stands in the way

1. **The kernels alone need 203 s,** with the steps that a film on a cliff forces. Nothing here changes that.
2. **Machines that turn 1.6 times slow for minutes** hold a round at 27 ms, where the work is 17. Only their shares can cure it, and a shift still lets `Grid::tidy` move a third of all blocks.
3. **A move stops all for about a second.** Its tiles go unpacked, and 2.2 of a block's 5.8 MB are the ground, which never changes and could go ahead.
4. A lake's block takes as long as a whole round should. Blocks are still of one size.

## Many agents, and three million tasks

These are three runs in turn of c6fac59d and 88cf0005, on 32 quiet cores.

| | c6fac59d | 88cf0005 |
| --- | --- | --- |
| `fennmoor size=16384` on 600 nodes, saving every 2 s: seconds | 17.2 to 17.9 | 16.6 to 17.6 |
| its processor seconds | 456 to 485 | 432 to 458 |
| 1,000 agents form a cluster | 2.1 to 2.8 | 2.6 to 2.7 |
| they run 25 rounds of tasks that sleep for a second, on 400 nodes | 28.0 to 28.4 | 28.4 to 28.6 |
| the processor seconds of all, by the middle of that run | 158 to 187 | 404 to 410 |
| a lost leader is replaced | 2.2 to 2.3 | 2.3 to 2.4 |

I blamed the processor time on workers that stay awake, and letting them sleep changed nothing. A profile has 92% of it in checkups. Kernels that sleep look slow, so machines are tried again and again until their rests have doubled a few times.
