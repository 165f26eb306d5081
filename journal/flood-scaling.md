# Floods that get faster with more machines

## The problem

0.1.0 scaled only with about 6 million wet cells on each machine. Single runs on machines of 8 vCPUs, in seconds of computing:

| 0.1.0 | 1 machine | 12 machines | GB sent |
| --- | --- | --- | --- |
| *county* | 37.7 | 10.8 | 11.5 |
| *river* | 13.0 | 23.7 | 33.7 |
| *storm* | | 24.8, with 64% of the workers busy | 30.2 |

Those runs had the simpler equations, other hosts, and scenarios that I rebuilt from a description as [floods.py](../bench/floods.py).
My river is heavier: 0.1.0 sends 79 GB for it on 12 nodes. So they don't compare directly with [those of 0.2.0](release-figures.md#floods-on-twelve-machines),
and I did not run 0.1.0 on separate machines. But every time for one machine is well over twice theirs, and so is the storm's.

The aims were 9 times one machine for *county*, 3 times for *river*, 90% busy for *storm*, and 1.25 and 2.5 times an MPI
solver. None is met. They stand at 6.6, 1.4, 86%, 0.80 and 0.46.

## Rooflines

**The kernel.** A step of 16 cells is about 245 vector operations, with 5 divisions and 5 square roots. A small test on
Zen 5 at 3.0 GHz gave 4 operations a cycle, 2.5 cycles for a division and 4.5 for a root. That is 61 cycles, or 790 million cells
a second for a whole core. A vCPU, which is half a core on a shared host, does 150 to 210 million of its own cells. With halos,
two of them reach a half to two thirds of the ceiling. So tuning could give a factor of two at the very most, where the mirrored
grid needs five. Per computed cell, blocks of 128 by 256 cost the same as 256 by 512, so the caches are not the limit.

**A river.** Two blocks on either side of a cut wait for each other, so k steps take at least one task and one trip. A trip took
0.7 ms at best, 1.2 to 2 ms at the median and 2.4 to 9 ms at the 90th percentile. A wet block of 128 by 128 takes about 2.1 ms for 15
steps. So *river*'s 2,986 rounds take 11 s or more on any number of machines, against 32 s on one. They took 18 to 23 s.
Smaller blocks shorten the task and longer tasks save trips, but both add halo, which one machine pays for too, since the list is the same.

**A county.** It is bound by its kernels. In a trace the slowest machines had 6.5 of 7 workers busy and the fastest 4.2, with equal patches.

## Each change

The machines' speed changes by the minute, and these are single runs unless a line says otherwise.

| change | before | after |
| --- | --- | --- |
| patches that follow the water, the shared inflow and 15 steps a task together: *river* on 12 nodes of one machine, against 0.1.0 | 71 and 85 s, 79 GB | 36 and 41 s, 8.2 GB |
| patches alone | not measured | 16 GB and 65 s on 12 machines, with 64 by 128 blocks, 7 steps a task and 94,975 steps. Other runs may have shared those machines |
| a point inflow shared by three rings of cells | 94,975 steps | 44,785 |
| 15 steps a task: *river*'s first 3,000 s on 12 machines, 128 by 128 | 9.8 s | 8.9 and 6.6 s |
| the same: a third of *county* on 12 machines | 3.59 s | 3.07 s |
| its cost: that third on one machine | 23.6 s | 24.1 s |
| its cost, with blocks half as wide: *river* on one machine | 27.2 s | **31.7 s** |
| zeros left out on the wire, with the new kernel: *river* on 12 machines | 21.0 s | 23.0 s: no gain shown, and I did not count the bytes on the wire |
| blocks of 256 by 256: a third of *county* on 12 machines | 3.07 s, 166 core seconds | 2.94 s, 179 core seconds |
| four machines for *river*, and not eight or twelve | 17.9 and 23.0 s, 6.3 and 8.2 GB | 18.0 s, 3.5 GB |
| the momentum equation as one pipelined loop, on Zen 5: CPU time of the kernel, both on one vCPU at once | 1 | 0.92 to 0.96, although it also records the hazard |
| the same on Zen 3 with AVX2, six and six runs | 9.6 to 10.7 s | 10.2 to 11.9 s: no gain |

**Patches.** The survey already had a byte of load for each block. `Grid::extend` cuts the blocks that exist or are about to,
by those loads, and moves old ones if that gains 5%. Absent blocks count as no rim, so cuts run across a river and not along it.
New blocks are declared where they belong, so a lake's first water is never made on one node. Rain floods get the same, which
should even out catchments with much nodata. I did not time that.

**The inflow.** 12,000 m³/s in one 10 m cell stood 36 m deep, and that cell's signal of about 60 m/s set every step. Water that is deeper
than its cell is wide is outside the equations anyway, so that is the threshold. This was the largest gain, and I found it only by
asking why the flood had so many steps.

## Tried, and dropped

- 31 steps a task was no faster than 15 on 12 machines, and took a quarter more core time. Blocks of 96 by 96 were slower on both 12 machines and one.
- Limiting the flux with no branch. The profile put a sixth of the kernel around that branch, so I blamed wrong guesses by the CPU. The extra
  root and division made the kernel 10% slower. Moving the branch to a stage of its own was within the noise, and is what is there now.
- I expected the hand pipeline to give 30%, as it had for the old scheme.

## Not built

- **Edges first.** It would make a round the longer of a task and a trip, not their sum: perhaps 1.6 times for *river*, and little for *county*.
  The frame has to be a task of its own, with a halo of its own, which one machine would pay for too.
- **Rims that stay on their node.** Copying rims and halos is about 4% of Missoula's time on one core.
- **Fewer nodes while the river is small.** Its first 3,000 s take 3.4 s on one machine and 6.4 s on four. The list would have to know
  how many workers a node has, and that is not fixed across a resume.
- **Blocks that drift** by their halo at each task. Rims would then flow one way for many rounds, and no round would wait for a trip.
  It is the only design that I see for a threefold gain on this network.
