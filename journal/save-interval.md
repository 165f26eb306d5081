# A late loss by default: the interval, replay memory and faster saves

[The earlier page](replay-cost.md) chose an interval of 20 times a save's duration. The current figures are in
[the figures of the releases](release-figures.md#what-safety-costs).

## The problem

On 12 machines of 8 vCPUs, a 31 s storm on 75 million cells saved once. A machine destroyed at 83% rolled every node back to 6%.
A save took 7 s, so the next was due after 140 s, and the rims kept for replay overflowed their budget long before. Every
published loss had set `--save-every` by hand, which is why nobody saw it.

On one busy machine saves take only a second, and the fault shows in a milder form. With 12 nodes, `--memory 512MiB`, 50 million
cells and a node killed at 83%, one run each:

| | saves | least share saved after 15 s | saved at the kill | tasks redone | peak resident MiB |
| --- | --- | --- | --- | --- | --- |
| 20 durations | 4 | 37% | 62% | 2.8% | 315 |
| by price | 9 | 59% | 85% | 1.2% | 290 |
| no saves | 0 | | | | 269 |

## Each change by itself

These are that storm, shortened to about 32 s, on the 12 machines. **Nearly every figure is one run**, and runs without saves took from
30.8 to 32.8 s. The solver was changing meanwhile, so compare only within a row.

| change | without | with | kept |
| --- | --- | --- | --- |
| the interval by price | 1 save, in a 54 s run | 4 saves in 33 s | yes |
| kept versions spill | peak 1,474 MiB, in a 54 s run | 530 MiB, against 327 with no saves | yes |
| CUBIC in place of BBR for copies | last save 6.0 s | 6.9 s | no |
| tasks copy pinned tiles, with saves back to back | 34.5 s, 7 saves | 32.7 s, 6 saves | yes |
| six connections for a copy | 5.4 to 6.9 s a save | 4.4 to 6.2 s | yes |
| compression | 4.4 to 6.2 s a save | 2.1 to 4.3 s | yes |
| 2 s for a punctual machine | noticed about 3.5 s after progress stopped | about 2 s | yes |
| spreading the lost work at once | 55.1 and 58.8 s, lost at 47 and 56% | 50.2, 44.0 and 45.0 s, lost later: at 65, 76 and 76%. So the gain is not settled | yes |

Restores through the page cache with early write-back, and putting off a save at the run's end, were not measured by themselves.

## The price

A price from bytes or from the saving threads' CPU time would miss what matters on these machines: the network's own CPU time, and
rims that queue behind a save. So each node compares its work during a save with its work in the pause before.

The first measure was processor time in kernels. It rated the storm's saves at under 0.14 s, when the task counts said about 0.45 s, and the
storm saved six times and ran 11% longer. The likely cause is that a kernel which shares its core's other thread or its caches
takes longer, and so looks like more work. Tasks a second see that, but mislead when the program turns to other tasks. So tasks
are used while their mean time stays within 25%, and processor time otherwise.

Young's formula needs a failure rate, which nobody knows. The rule of half needs none: a run never has more at risk than it has
saved. In a 30 s run with saves of 3 s, that rule decides the interval, and the price hardly matters. **So half saved and 3% can't both
hold there on these links.** Safety won.

## Wrong guesses

- One machine received its copy at a steady 30 MB/s while it sent its own at 250, which looked like BBR's window. It was the network:
  plain sockets got 30, 65 or 220 MB/s depending on the pair of machines. Four connections to one peer got twice that, and four peers
  together 150 to 390. A save waits for the slowest pair.
- Dealing chunks to the connections in turn would run at the slowest one's pace, so each chunk goes to the one with the least backlog.
- The earlier page found that compression does not pay. That was on one machine. A storm's saved file shrinks 1.75 times with zlib,
  and its bytes' entropy allows 1.88 once neighbouring words are subtracted and sorted into planes. Packing the differences' bits gave only 1.30.
  Chunks are compressed only while the link has a backlog, so a fast link pays nothing.
- Replay was expected to make a loss cheap. With one large node a machine it does not: the lost node replays no faster than it first
  ran, and then shares a machine, which halves the whole run's speed.
- The first version of spreading did nothing when the loss came before the first commit. The restart found that save on the
  disks, and took its equal shares. It now waits for a commit.

The released defaults cost 7.4% on a flood on seven full 2-core machines, 6.5% on `basin` and 2.6% on `cholesky`. With `--save-every 4`, a silent
machine added 4 to 8 s there with two cores free, and 8 to 12 s with none. Those runs were not repeated.

## One long run

The storm for 90,000 s on 12 machines, with one destroyed after 384 s. The run was back at its lost position 20 s later, and then went at three quarters of
its earlier pace, where eleven machines should keep 92%. So the loss added about 64 s to 496, against an aim of 5% beyond the 10 s of the missing
cores. The slow pace costs more than the pause, and the measured rebalancer did not act on it in 150 s. The machine with two nodes is the likely
bottleneck, since a share of one half ignores what its second node costs besides the kernel. I did not confirm that. During the reshard, the
fraction shown as done also fell to 32% for a few seconds, although the count of tasks did not.

## Not done

- A list with one group a node can't be spread, and the reshard is then wasted. That was not measured. Before spreading, `basin` took
  53 s for 29 after an early loss, and the measured rebalancing did not act in 45 s.
- A river flood's saves last only 0.3 s, yet the run is about 10% longer with them. The nodes' price doesn't show it, and the cause was not found.
  Keeping rims for replay, which goes on in the pauses too, would be missed in just that way.
- A reshard still saves the new layout before any task runs, which is 4 s of a loss.
- Copying to both partners of a group, or choosing backups by the links' speeds, would get round a slow pair.
- A lost leader still costs an election and the full 4 s.
