# What a step waits for, and how a run is sized

The problem: on 12 machines of 8 vCPUs, floods kept far fewer workers busy than they had, and `submit` gave every job 4 nodes of one
worker. The suspects were the order of tasks, the node's lock, the pump's thread, polling and TCP.

The floods here are shortened: *county* is 4,096² cells under rain for 1,800 s, *storm* 75 million cells for 2,000 steps, and
*river* 8,192² cells for 7,200 s. Their blocks were those of the time, 256 x 512 with 7 steps a task under rain. Times are
`run_seconds`, single runs, and the machines' own speed moves by about 4% between runs.

## The roofline

*County* is 300 core-seconds of kernels, so 84 workers could take 3.6 s, or 4.0 at the slowest machine's pace. It took 5.9. Its
1.9 GB are 27 MB/s a machine, well under what the links carry. The shortest trip between two machines is 0.75 to 0.8 ms one way.
From a task's end to its rim's arrival, the median was 1.6 to 2.1 ms, and the 99th percentile 11 ms, or 24 with a save.

To see what the run waits for, I walked back through `--trace` from the last task, each time to the last thing that had ended or
arrived on its node before it started:

| on the critical path | ms | times |
| --- | --- | --- |
| flood kernels | 4,345 | 602, for 428 sweeps |
| rims between machines | 1,069 | 284 |
| from an arrival or a task's end to the next start: the lock, waking and scheduling | 118 | 613 |
| surveys and `flow.read` | 9 | |

So the node's own share is 2%. With 11 blocks of 5 ms on 7 workers, a sweep takes two turns of the workers, and no other work
can hide a trip. Blocks of 256 x 256 took 4.9 s with 64 workers busy, against 51. Blocks of 192 took 5.3: their halos cost more.
*Storm*, with 48 blocks a node, had 69 of 84 busy while it was traced and saved.

*River* ran 6,900 sweeps of 24 tasks of 0.6 ms. A sweep took 3.6 ms on 12 nodes and 3.8 to 4.4 on 3, with under 4 workers busy. That is about
two tasks and a trip, so only fewer sweeps or fewer machines can help it.

## What was tried

| *county*, 12 nodes | with a save | saving off |
| --- | --- | --- |
| as it was, 7 workers | 6.66 | 5.92, 5.77 |
| **workers send their own rims, and never leave them to the pump's thread** | 6.39 | 5.74, 5.56 |
| the same, with a short scheduler slice for the pump's thread and a long one for workers | | 5.91, 5.80 |
| program order alone, with no classes | 6.82 | 5.78, 5.76 |
| Reno for BBR | 6.62 | |
| no polling; one poller | 6.62; 6.83 | |
| 6 workers | 5.74 | 5.61, 5.64 |
| 8 workers, the pump's thread standing aside | 6.25 | 6.02, 5.51 |

- Only sending by the worker gained, by 3 to 4% in all three pairs, and nothing with blocks of 192. It is kept for tasks of a
  millisecond or more. On one machine of 32 vCPUs, Missoula went from 2.26, 2.18 and 1.99 s to 1.87, 1.93 and 1.91. On 8 it
  did not change.
- Wrong guess: that priorities mattered. Nearly every block of so small a patch is on its edge.
- Wrong guess: that reads were on the path. The flood reads each survey a batch late, which hides them.
- With more blocks, 6 workers lose (5.76 against 5.25) and 8 tie (5.24). On *storm* with saves, 8 gave 13.6 and 13.4 s
  against 13.7 and 14.2, for 7% more time in kernels. The default stays at 7 of 8, which leaves a core to saves and the network.
- A third of *river* on 4 nodes took 7.0 to 12.3 s, drifting over three rounds. Neither who sends nor the scheduler's slices showed in it.
- Several streams to a peer were not built, since no flood here fills one. TLS within a machine was dropped without being timed.

## Sizes

On one idle machine, with saving on, as medians of three:

| | 1 node | 2 | 4 | 16 |
| --- | --- | --- | --- | --- |
| Missoula, 8 vCPUs | 4.16 | 4.10 | 4.11 | |
| Missoula, 32 vCPUs | | 1.89 | 1.91 | 2.02 |
| 4,096² cells for 300 s, 32 vCPUs | | 1.47 | 1.41 | 1.52 |

Sixteen workers on one lock cost nothing, and the second node that makes a run survive a loss is free. Four nodes used 4 of 6 cores,
and one core got no backup. So `run` now has a node for each 8 cores, and at least two.

For `submit`, the job estimates its cores and the leader fits them to the machines. The estimate's constants come from the
figures above and were not swept. The size is settled at submission, so that `ps`, the queue and refusals see an ordinary run. Choosing at
the start would use an emptying cluster better, but every rule of the queue compares fixed widths. A run sized to all machines
could then wait for ever once one was lost, so such a run is fitted again. A user's own program is not walked to size it, since a walk
runs its code and stops at the first `flow.read`.
