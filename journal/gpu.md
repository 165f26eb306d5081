# A flood on a GPU

Issue 69. A prototype had given the CPU's bytes on an H200, for rain on bare ground, in a private run. The product needs real floods, saves, losses,
`verify` and a queue. [The manual](../docs/gpu.md) says what it does.

## Where the water lives

The prototype took 2.6 s for County with its water on the card, and 11.9 s if each task copied its tiles. But the engine knows only the host's tiles.

| option | why not |
| --- | --- |
| copy for each task, or for each batch of up to 128 steps | a copy both ways costs about as much as 100 steps |
| [legs](legs.md), as the design had it | a leg's state is one tile of at most 512 MiB, which is copied. That is 13 million cells |
| tiles that the engine knows to be stale | every flood would pay for it in saves, replay and the audit |
| **tiles that lag** | chosen |

One task takes all blocks through a batch. It changes their tallies and readings, and only *reads* their water. The true water is that of the tiles,
taken through a list of batches that each task has as its argument. A task that *settles* brings the tiles up to date, every 2,048 steps and before
anything else reads them. What the card holds is a cache. A process that lacks it repeats those batches first.

So every task is still a function of its tiles, and saves, losses and legs needed no change. A member runs the same tasks inside its legs.
A loss costs up to 2,048 steps more than the last save would.

A process with no card runs the same tasks with the CPU's kernel. That is how `verify` and a resume without `--gpu` work. They set
`LEDGERLINE_GPU=absent`, which gives this list and no card. So each task's tallies must have the same bytes either way:

- The card finds the fastest signal and the greatest depth for all blocks together. So both ways put those in the first block's tally.
- A broken batch may hold NaNs, whose bits differ. One whose Courant number passes 4 keeps nothing but that fact.

## The kernels

The files of formulas are compiled twice, and the second time their lanes write PTX. The outline's laws are scalar, and are generic over `Real`.
The loops are written twice, since they differ in kind. The CPU goes down a tile in a wavefront, and the card takes the whole grid through each step, with no halos.
That is the design's lasting cost: a new rule in the CPU's loops fails `tests/solver/gpu.rs` until it is mirrored.
When light steps and slowed waves changed during this work, the formulas followed by themselves, and the loops needed about 50 lines.

- A step lists the patches that are due, and half a warp takes each. Flows have two copies, so there are no barriers.
- A cycle's launches are one graph, and the host keeps the last cycle's books meanwhile.
- The host finds what inflows and levels give each cell in each step, with the CPU's code, and counts what the card reports.
- Blocks with structures are computed by the CPU's kernel, and trade halos with the card after each cycle. Such floods get blocks of 64.

The emulator runs the same text, a warp at a time. It refuses what a card would get wrong: access out of bounds or out of line, and a vote that not all lanes reach.

## What went wrong

- Gauges read the depth before its carry at a cycle's end. It was the only difference in the first emulated run.
- A `flow.choose` at first recorded whether a run has this list. That gave every flood a task and a read, and failed the tests that compare lists.
- With it, a run that lost its only card before its first save chose the other list, and failed. Now the list goes by what the run has asked for.
- A pinned patch eased its neighbours. No result changed, and only `cell_updates` showed it, so the tests compare that too.

## What has been checked

**No card has run this code.** All thirteen requests for an H200 were turned down for want of a free one. So none of the three goals for speed is measured,
and `driver.rs` has never met a driver. It makes the prototype's kinds of calls, and more for graphs and events.

- In the emulator, all result files and all tiles have the CPU's bytes in `tests/solver/gpu.rs`.
- So have the results of the first 40 s of a lake on a cliff, 40 minutes of a tidal lowland with a levee, and 400 s of an ensemble with gridded rain.
  In the lowland the CPU made 43% of the updates. The emulator was too slow for 90 s of a town.
- NVIDIA's `ptxas` compiled the 18 kernels of one flood for the H200 in 1.6 s. The faces' take 80 and 96 registers and spill under 40 bytes, and the others spill nothing.

The emulator runs one warp after another, so it can't show a race between warps. On the first card, run these:

```sh
LEDGERLINE_GPU=card cargo test -p ledgerline-flood --test solver gpu::
bench/gpu.py LEDGERLINE county town/scenario.toml --beside OLD
bench/gpu.py LEDGERLINE storm --repeats 1 --gpu-alone
```

## What is left

- Sub-grid terrain, sewers, wind, soil that recovers and breaches that start at a level run wholly on the CPU.
- The card waits for the CPU's blocks after each cycle, and all of their water crosses the bus.
- The whole grid has room on the card, and each step scans all patches' states. So a river in a large, dry grid gains less than a storm.
- `gpu_cell_updates` goes by whether the run had a card when it last settled. For a member it goes by the run's start.
- A run on a cluster gets the cards that `--nodes` asks for, and is not sized.
