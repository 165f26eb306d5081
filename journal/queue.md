# The queue

## The problem

Forty modelers share the cores. Nobody may starve, small runs must not wait behind one person's many large ones, and the
cores should be 85% busy. A run needs all of its nodes at once, is never preempted, and says nothing of its length, so the
usual backfill, which fits short jobs in before a reservation falls due, has nothing to go on.

What stands in for it: a waiting run may *reserve*. From then on, later runs may take only what it won't need. It starts at
the latest when the runs under way at that moment have ended, and no length is needed. Reserving idles cores, so it
happens only after the run has been overtaken by K times the cluster's cores.

The policy has no I/O, so we compared variants under a pretend clock, on 20 seeds of 200 runs for 32 cores.

## First round: runs of 1 to 32 nodes, all arriving at once

Owners take turns, fewest cores held first. Waits are in ticks, and a batch takes about 350.

| order | K | busy | median wait |
| --- | --- | --- | --- |
| each owner's oldest run that fits | 0 | 80.1% | 101 |
| the same | 2 | 84.8% | 84 |
| the same | 8 | 89.0% | 67 |
| the same, never reserving | | 90.6% | 65 |
| widest first, whoever owns it | 8 | 95.5% | 198 |

Our first guess was K = 2. We took oldest-first with K = 8, for its short waits. The variants are in the commit "Try other
orders and reservation thresholds in the queue".

## The real cluster disagreed

`bench/run.py queue` adds one modeler with 16 runs of 16 to 32 nodes. On its first seed the cores were **77.2%** busy. The
narrow runs were all used up early, and the wide ones then ran one at a time with nothing to fill the gaps beside them.

With that workload in the model (ticks of 0.2 s, a batch of about 1,700):

| order | busy | median wait of runs of up to 4 nodes |
| --- | --- | --- |
| owners not served lately first, then the widest; each owner's own runs oldest first | 90.5% | 323 |
| the same, and each owner's own runs widest first | **93.3%** | 550 |
| the same, but the protected run jumps the queue as soon as it fits | 89.7% | 390 |
| only the very last owner served yields | 95.4% | 661 |

We took the second, with K = 16. The last is better still, but two owners with many wide runs could then take turns while
everyone else waits. Widest-first can starve a narrow run, so the protected run is now chosen by who has gone longest
unserved, whatever its width. The price is plain: on the first seed, the median wait of small runs went from 12 s to 38 s.

## And disagreed again

That seed was still 77.0% busy, where the model said 96%. The model let all runs arrive in one tick, so a wide one started
first, and when a wide run ends it leaves a hole for the next. In the real test a few narrow runs arrive first. The cluster
then stays in small pieces until the narrow runs are used up. With narrow runs arriving 3 s early, the model gives 85% for
that seed and 89.1% on average.

We tried to force the switch: 36 combinations of which run reserves (the oldest, the widest, the narrowest wide one), of
K from 0 to 16, and of counting overtakers only while nothing wide runs. None averaged over 90.0%, and eager reserving was
worse (80 to 89%). Emptying the cluster without knowing how long that takes costs about what it gains. These variants were
not committed. What would help is a declared length, or preempting a narrow run at its next save. Neither is built.

## Widest first, on the real cluster

`bench/run.py queue --seed N`: 8 stand-in machines of 4 cores, tasks that sleep 0.1 s, and the leader killed for 5 s during
the submissions. Two or four of these ran at once, on a machine with a load average of 60 to 300. In each, all 200 runs
completed once and were right. Waits are in seconds.

| seed | runs an hour | cores given to a run | cores busy in a task | median wait | of runs of up to 4 nodes | worst wait |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 1,253 | 81.7% | 77.0% | 57 | 38 | 541 |
| 2 | 2,695 | 92.6% | 85.1% | 57 | 49 | 256 |
| 3 | 1,956 | 92.7% | 85.7% | 108 | 65 | 343 |
| 4 | 2,644 | 92.7% | 85.8% | 57 | 32 | 254 |
| 5 | 1,928 | 86.7% | 80.1% | 44 | 20 | 354 |
| 6 | 1,860 | 89.3% | 82.8% | 62 | 42 | 367 |

So the aim of 85% is met on three seeds of six, counting only time in tasks, and on five counting cores given to runs. The
worst waits are near the whole batch's length, and in every seed they were those of the one modeler with many wide runs.
On seed 1, starting and collecting a run took a median of 0.09 s. The old order was measured only on seed 1, where the new
one gained nothing, so the gain rests on the model.

## Small runs first, and one early drain

Two things were wrong with that order. Small runs waited about a minute. And raising K from 2 to 16 had been let through by
turning the starvation test's bound of 40 ticks into a formula of K, which came to 144 and could never fail for a larger K.
The bound is 40 again, and no bound in those tests is computed from the queue's constants.

We searched about 6,900 combinations of order, turns and reservation in a throwaway model of the benchmark's workload. It has
staggered arrivals, a pause for the election, and runs that take 2% and 0.15 s longer than their tasks, but no machines.
These finalists then ran on 500 seeds that the search had not seen. Waits are in seconds.

| policy | busy | seeds at 85% | median wait | of small runs | their worst |
| --- | --- | --- | --- | --- | --- |
| oldest first, K = 2 | 78.1% | 1% | 63 | 26 | 110 |
| oldest first, K = 8 | 81.5% | 7% | 41 | 18 | 75 |
| widest first, K = 16 (the order above) | 85.0% | 53% | 67 | 44 | 113 |
| widest first, K = 3 | 84.2% | 37% | 88 | 55 | 163 |
| small first, then widest, K = 16 | 85.1% | 54% | 38 | 10 | 45 |
| **and the widest reserves after 3 clusterfuls of narrow runs** | 86.7% | 79% | 44 | 10 | 55 |
| the same, after 1 clusterful | 84.3% | 45% | 55 | 17 | 72 |
| the same as the bold one, with K = 3 | 84.6% | 47% | 48 | 10 | 59 |
| wide runs always first and reserving, then exact fits | 90.4% | 100% | 166 | 132 | 269 |

We took the bold one. The last is the only one that is safely over 85%, but there small runs wait behind one person's wide
ones. Forcing the switch does pay, provided that *any* wide run may take the freed cores: holding them for the widest alone
gave 81% in the search. A run that is neither small nor the widest still has only the promise of K = 16.

A finished run now also gives up its room while its results are copied. We expected over 1% from that. With runs of 24 nodes
and 0.32 s back to back, the time from one start to the next went from 0.452 to 0.427 s, which is 0.4% of a typical run.

## That order on the real cluster

The same benchmark and workload. Seeds 11 to 24 ran eight at once at a load average of 60 to 130, and seeds 31 to 34 four at
once while it swung between 170 and 14. In each, all 200 runs completed once and were right.

| seed | runs an hour | cores busy in a task | wait: median, worst | of runs of up to 4 nodes | longest wait for a modeler's first start |
| --- | --- | --- | --- | --- | --- |
| 11 | 1,931 | 79.6% | 31.8, 352 | 4.41, 40.4 | 54.4 |
| 12 | 2,228 | 84.8% | 35, 314 | 6.67, 51.2 | 17.4 |
| 13 | 1,687 | 86.0% | 59.7, 407 | 9.37, 54.7 | 57.8 |
| 14 | 2,401 | 78.6% | 32.6, 268 | 10.7, 59.1 | 39.3 |
| 21 | 2,615 | 81.8% | 37.9, 258 | 11.9, 57.2 | 43.7 |
| 22 | 2,073 | 81.1% | 24.4, 324 | 5.15, 44.6 | 68.7 |
| 23 | 1,768 | 83.5% | 50.1, 380 | 19.5, 54.7 | 130 |
| 24 | 1,831 | 79.8% | 48.9, 348 | 18, 65.8 | 74.4 |
| 31 | 1,605 | 87.8% | 70.8, 443 | 14.2, 49.8 | 57 |
| 32 | 2,299 | 88.7% | 33.8, 300 | 6.63, 60.7 | 149 |
| 33 | 1,941 | 83.1% | 39.2, 333 | 11.4, 46.5 | 40.1 |
| 34 | 1,654 | 86.2% | 50.4, 411 | 12.2, 50.6 | 37.6 |

The cores were 83.4% busy on average, so **the aim of 85% is met on only four seeds of twelve**. Widest first, at a load
average of 60 to 130, gave:

| seed | runs an hour | cores busy in a task | wait: median, worst | of runs of up to 4 nodes | longest wait for a modeler's first start |
| --- | --- | --- | --- | --- | --- |
| 11 | 2,005 | 82.6% | 81.4, 345 | 58.8, 134 | 40 |
| 12 | 2,055 | 78.3% | 60.6, 314 | 49.5, 136 | 168 |
| 13 | 1,624 | 82.8% | 73.6, 409 | 55.5, 154 | 105 |
| 14 | 2,418 | 79.2% | 68.3, 280 | 61.3, 92 | 95.6 |

So the small runs' median wait fell from 56 s to 8 s on those four seeds. The gain in busy cores, from 80.7% to 82.3%, is
what the model says, but within the noise: two seeds gained and two lost. The new order without the early hand-over gave
78.8% and 76.4% on seeds 11 and 12.

Part of the shortfall is not the order's. In the batch of eight, tasks ran about 3.5% of the cluster's time over their sleep,
and starting and collecting took about 7%, a third of it in runs that started in the first 15 s, around the leader's death.
The worst wait is near the batch's length under any order, since all runs arrive at once.

To tell the load from the order, four of the worst seeds ran again, four at once, at a load average of 2 to 17. They went
from 80.3% busy to 85.3% on average, and two of them still miss the aim.

| seed | runs an hour | cores busy in a task | wait: median, worst | of runs of up to 4 nodes | longest wait for a modeler's first start |
| --- | --- | --- | --- | --- | --- |
| 11 | 1,973 | 81.3% | 30.7, 352 | 11.8, 41 | 57.1 |
| 14 | 2,683 | 87.8% | 42.1, 257 | 17.1, 60.8 | 48.9 |
| 21 | 2,844 | 89.0% | 38.6, 241 | 20.8, 51.3 | 35.7 |
| 22 | 2,122 | 83.0% | 29, 308 | 13.4, 46.8 | 51.8 |

## Looking a moment ahead

We first counted where the idle cores went, on 12 new seeds at a load average of 35 to 170: 7.4% were free while runs waited,
4.4% went to starting and collecting (1.4 of that around the leader's death), 2.5% to time between tasks and recovery, and
0.6% to the tail. So the order was the largest part.

We had said that nothing tells a run's length. That is true only of waiting runs: one that is under way shows its progress.
In a new throwaway model, which gave the old order its known 86.7%, a run yields if a wider one will fit soon enough. We
expected this to pay by choosing good moments for long drains. But the best setting waits only about a second: it lets two
holes that open close together merge. These figures are from 400 or 500 seeds, and the first four from seeds that the
search had not seen.

| policy | busy | seeds at 85% | the worst wait of small runs | for a first start |
| --- | --- | --- | --- | --- |
| the old order | 86.7% | 78% | 55 | 57 |
| looking ahead by an eighth of the median length | 87.8% | 89% | 55 | 63 |
| **and only later submissions count towards the widest's drain** | 88.6% | 97% | 49 | 65 |
| looking ahead, and no such drain | 89.2% | 100% | 44 | 68 |
| the same, guessing time left from a run's age | 87.5% | 90% | 46 | 79 |
| the same, knowing every waiting run's length too | 90.8% | 100% | 50 | 99 |

Without the drain, a stream of small runs would hold a wide one up for 16 clusterfuls and not 3, so it stays. The price of
the bold row is that a wide run also waits for the narrow ones that were submitted before it. Declared lengths would add
under 2 points, so we did not ask users for them. Errors of up to 50% in the time left cost 0.1. On workloads that we had
not tuned for, the model gains 3.2 points with lengths from 1 to 1,000 s and 1.6 with even widths, and loses 0.5 if no run
has over 12 of the 32 cores.

On the real cluster, the first two rows ran side by side on the same seeds. Each figure is a mean of 12 seeds.

| order | seeds | load | busy | at 85% | median wait | of small runs, and their worst | first start |
| --- | --- | --- | --- | --- | --- | --- | --- |
| old | 101-112 | 35-170 | 85.1% (82.1-87.6) | 6 | 43 | 12, 50 | 48 |
| new | 101-112 | 35-170 | 87.6% (84.5-89.9) | 11 | 44 | 12, 51 | 67 |
| new | 201-212 | 30-100 | 88.1% (85.6-90.4) | 12 | 42 | 11, 51 | 66 |
| new, sparing those left out | 101-112 | 13-41 | 88.9% (85.5-92.0) | 12 | 43 | 13, 48 | 55 |
| the same | 301-312 | 19-46 | 88.6% (86.3-91.3) | 12 | 46 | 13, 52 | 66 |

The second row showed that a modeler with only middling runs yielded again and again. Sparing those who have been left out
for two rounds costs nothing in the model, and wins most of that back. The last two rows also had a quieter machine, which
is worth more than they gain, so the order's own gain is the 2.5 points of the first two. A single seed can still lose: seed 14 went
from 89.7% to 85.2%, when two wide runs were left to the end behind one long narrow run. The worst wait stays near the
batch's length, since all runs arrive at once.

Giving up a run's room at its last task, and not at its collection, gained 4 to 9 ms a run, so we took it out again. It is
in the commit "Sum the runs' shares once, and try making way at the last task".
