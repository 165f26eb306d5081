# Forty modelers: where the cores go

The aim was twice 0.5.0's runs an hour. All cluster figures are from `bench/standing_modelers.py --agents 7 --seed 1` on an otherwise idle machine of
32 vCPUs (AMD EPYC). Each agent has four CPUs of its own, and the modelers' commands share the last four. There is no real network, and one disk.
Every result was verified, and had the maps of a sequential run.

## The benchmark

It used generated terrain, and had neither priorities nor a loss. It now reads terrain files. A tenth of the floods are high, and a fifth low.
The mix is still 120 rivers, 20 ensembles of eight and 4 counties. For 28 cores in place of 96, the terrains' sides, the rivers' flow and length, and the
time in which all arrive are halved. That was settled before any cluster was timed. The rate is all floods over the time until the last is fetched, so it includes the tail.

## The budget

Without AVX-512, a sequential river takes 4.9 s, an ensemble 22.8 and a county 33.3. That is 1,177 core seconds in all, so no queue could take under 42 s.
0.5.0's solver needs 1,451.

| | before | with one node for a small flood |
| --- | --- | --- |
| a river's submission, in seconds | 0.08 | 0.09 |
| its wait in the queue | 21.1 | 12.6 |
| from its first start to its end | 7.5 | 9.0 |
| of that, computing | 4.5, mostly on two cores | 5.5, mostly on one |
| its fetch | 0.04 | 0.04 |
| the cluster's core seconds | 2,092 | 1,750 |
| in kernels | 1,495 | 1,352 |
| busy otherwise: polling, sending, saving, starting and ending | 389 | 180 |
| idle | 208 | 218 |

I expected the starts and ends of runs to be the largest item. They are part of the 180, and a run already gives up its cores before its results are copied.
The gap between a river's time under way and its computing includes the low runs that gave way and queued again, so it is not the cost of a start.
The largest item was that each flood had two nodes on two machines, however small its share.

## One node for a small flood

A run had two nodes so that its saves had two machines. Since [keepers](bugs/saves/fewer-nodes-than-copies.md) exist, that reason is gone. Seconds of `ledgerline run`,
on as many CPUs as workers, on another machine with AVX-512:

| nodes x workers | 1 x 1 | 2 x 1 | 1 x 2 | 2 x 2 | 1 x 4 |
| --- | --- | --- | --- | --- | --- |
| a river, three runs | 2.65-3.64 | 1.90-2.20 | 1.45-1.81 | 1.31-1.59 | 0.95-1.11 |
| an ensemble, one run | 12.6 | 7.0 | 5.6 | 4.2 | 3.3 |

Four rules were built, in the commit "Put three rules for a small flood's nodes on trial". Each ran once, with `--traffic 1` and without AVX-512:

| rule | seconds | an hour | agents' CPU seconds | reshards | worst wait: high, normal, low |
| --- | --- | --- | --- | --- | --- |
| a node for each copy, as before | 74.7 | 6,938 | 1,884 | 15 | 1.7, 33, 61 |
| one node if the share is one core | 66.4 | 7,802 | 1,623 | 32 | 2.0, 21, 47 |
| **as few nodes as hold the cores** | 62.5 | 8,293 | 1,532 | 16 | 1.8, 21, 45 |
| that, with a starting run's share rounded up | 61.8 | 8,386 | 1,537 | 25 | 1.8, 22, 45 |
| the chosen rule, with a machine lost as the last flood arrives | 64.1 | 8,088 | 1,344 | 16 | 2.1, 23, 46 |

The third also lets a run grow within its machine with no reshard. Rounding up gained nothing that one run can show, and takes from those who come last.
The last row's kernels took 12% less time than the third's for the same floods, so the machine's own speed varies by about that much, and the row understates a loss.

The rule has two costs. A crowded cluster has twice as many runs under way, each with an idle second process. And a lost machine takes all of a small flood's
unsaved work, not half. Task lists keep their two nodes: I did not time them, and a thousand machines of one core would get a thousand coordinators.

On a full cluster all machines tie for a keeper, so every run would have chosen the first. Runs with keepers now draw lots. I found that by reading, and all rows above have it.

## Against 0.5.0

The rate is 1.45 times 0.5.0's, so the aim is **missed**. That is from one pair, in turn and without AVX-512. 0.5.0 has no priorities, so its waits are those of the same floods.

| | `--traffic` | seconds | an hour | agents' CPU seconds | worst wait: high, normal, low |
| --- | --- | --- | --- | --- | --- |
| 0.5.0 | 2 | 93.6 | 5,541 | 2,376 | 74, 68, 74 |
| 0898abf4 | 2 | 64.6 | 8,029 | 1,603 | 0.8, 29, 49 |
| 0.5.0, with a machine lost | 3 | 103 | 5,033 | 2,239 | 85, 83, 81 |

Twice the rate would be 47 s, against the limit of 42. So it needs a faster solver as well. An earlier run of 0.5.0 was cut off after 170 s, by a limit that also covered
making the terrains and the sequential runs.

## What is left

- Most idle cores are in the last 15 s. Ensembles that started on one core grow late or never, since growth must save twice its cost.
- A run that goes on elsewhere after giving way seems to count that as a recovery: the trials without a loss showed 6 to 28.
- A high flood takes all the cores that it can use, although a river on four does only 2.8 times the work of one.

## Hundreds of starts at once

A deep queue that was let go once lost its leader. This is from reading, and the cure is not measured. One decision launched all its runs under one lock, and each launch tells
a coordinator of every machine. Each new task at once waited for that lock, which blocked all four threads that also send Raft's heartbeats.
Runs are now launched one at a time. Each run under way still looks at every machine once a second, on those same threads. Threads of its own would shield Raft from all of that.
