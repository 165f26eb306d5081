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

## Where it stands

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
