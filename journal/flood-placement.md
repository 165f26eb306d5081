# Cutting and placing a flood's blocks

## Rain: what limits Missoula on 16 nodes

On an idle 32-thread AMD EPYC with AVX2, one node took 18.9 s. These are single runs on 16 nodes, in seconds.

| variant | run | mean kernel time |
| --- | --- | --- |
| 16 blocks of 122 by 368, 7 steps a task, saving off | 2.39 | 1.58 |
| 16 blocks of 244 by 192 | 2.59 | 1.73 |
| 32 blocks of 61 by 368, so that one can run while the other waits | 2.46 | 1.80 |
| 15 steps a task, for half the messages | 2.60 | 1.85 |
| batches of 112 steps in place of 28 | 2.36 | 1.53 |
| saving on, keeping nothing for replay | 2.32 | 1.52 |
| saving on, keeping every rim for replay | 2.86 and 3.87 | 1.61 and 1.72 |

Wide blocks win because a row's halo costs two whole vectors. What a second block or a longer task hides, its extra halo
spends. Reading the survey costs nothing. Kernel time is 1.3 times a sixteenth of one node's, since threads share cores:
16 independent sequential runs on that machine ranged from 168 to 253 million updates a second, and blocks in lockstep go at
the pace of the slowest. Rims kept for replay filled 140 to 175 MB of fresh pages on a node whose state is 3 MB.

On 8,192² cells and 24 nodes, with saving off, blocks of 256 by 512 took 23.9 s. Blocks of 512 by 1,024 took 24.2 s, as
128 blocks share out badly, and 22.6 s with 15 steps a task. I kept the smaller ones, which also suit 600 nodes.

## Rivers

A block is declared only when a survey finds water within two batches of it, so dry blocks cost no task, transfer or save.
That also lets the node be chosen late. My first plan was to deal blocks in turn as they wake. It evens the counts and not
the work, since many blocks stay nearly dry.

I logged each block's computed cells in each batch, for 5,000 m³/s down a 2,048² valley, where 2.7% of the cells are
computed. Replaying the log under each rule gave the busiest node's work over the mean:

| block | blocks awake | 16 nodes, in turn | 16 nodes, least loaded | 8 nodes, least loaded |
| --- | --- | --- | --- | --- |
| 256 by 256 | 19 | 2.98 | 2.98 | 1.49 |
| 128 by 128 | 48 | 2.56 | 1.58 | 1.14 |
| 64 by 128 | 85 | 2.15 | 1.18 | 1.09 |
| 64 by 64 | 149 | 1.45 | 1.25 | 1.03 |

So the survey carries a byte of load for each block, and a waking block goes to the least loaded node. The list is the same
on any number of nodes; only the owners differ. Real runs of the first half of that flood on 16 nodes:

| block | seconds | busiest over mean |
| --- | --- | --- |
| 64 by 64 | 3.90 | 1.31 |
| 64 by 128 | 3.32 | 1.49 |
| 128 by 128 | 3.48 | 2.59 |
| 128 by 256 | 3.69 | 3.65 |

The default is the fastest, not the best balanced. The sizes for larger grids keep about as many blocks, and are not tuned.
Moving blocks that are already wet would balance small floods too, but the old tiles could never be freed, so I did not build it.
