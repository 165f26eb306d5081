# What a block costs, and what bounds a round between machines

## A few dear blocks

`town` has 64 blocks on 16 machines, and its lake's blocks cost four times the others. Halving by cost is then off by up to a block on each node. I replayed the measured times of 64 such blocks through a storm, with fresh cuts in each batch.
The figures are the busiest node's time over the mean, and the blocks' sides that are cut.

| nodes | halving | and busy nodes pass single blocks on | the same by the true times | cut sides, before and after |
| --- | --- | --- | --- | --- |
| 4 | 1.09 | 1.08 | 1.02 | 18.8, 19.2 |
| 8 | 1.14 | 1.13 | 1.05 | 36.5, 37.1 |
| 16 | 1.29 | 1.22 | 1.18 | 57.5, 58.4 |

So passing blocks on gains up to 6% of the kernels' time, and up to 14% if the costs are right, for 2% more rim. It is in [the patches](../crates/ledgerline/src/patches.rs), so users' grids and arrays have it too.
It is also tried on the present patches, which are kept if that does as well. A storm that drifts then moves a few blocks, and not every cut.

## The costs

I fitted tasks' times to their counts, with AVX2, in nanoseconds a patch. The host took a fifth of the cores' time in bursts, so single tasks are off by 14 to 42%.

| | a whole update | a light one | more beside a wall | storing it | any patch of a block |
| --- | --- | --- | --- | --- | --- |
| `town` | 855 | 264 | 15 | 673 | 0 |
| `lowland` | 1,409 | 188 | 0 | 0 | 316 |
| a river | 617 | 115 | 0 | 1,035 | 210 |

I had blamed the walls for the streets' cost, and was wrong. What the count missed was the light steps: a lake that was counted at 0.66 of the most took as long as streets at 0.17. So a light update should count as a quarter of a whole one.
A patch that does nothing costs a quarter of an update, and with its block's halo about a half. So a dry block now counts as 0.03 of the most, in place of 0.06.

A move was priced on machines of one core. Seven workers step seven times as fast and send no faster, so its price went from 40 steps to 100. That is reckoned from 50 bytes a cell at 50 to 100 MB/s, and was not timed.

Measured times can't steer the patches. Every node must cut alike, also when it replays, so a cost has to be a fact of the list.

## What bounds a round

With [the survey](long-batches.md) gone, this is a sweep of `lowland` at scale 4, on four machines of two cores that are 1.4 ms apart:

| | ms |
| --- | --- |
| the kernels over the cores | 1.75 |
| the heaviest task and one trip | 1.9 |
| a sweep, with its trace; without, about 3.6 | 4.1 |
| of which trips, 0.83 of them at 2.15 ms | 1.8 |
| tasks at a cut, and those that they queue behind | 1.6 |

**So a round takes twice its bound.** The work and the trip add up, because nearly every block of a node lies on a cut, and nothing inside is left to do meanwhile. Wants already go out a batch early, and tasks at a cut already run first.
A rim's median journey was 1.7 to 1.9 ms, against 1.4 for an empty packet and 0.25 for its bytes. The slowest hundredth took over 5 ms.

| not built | why |
| --- | --- |
| an order that staggers a node's blocks | With two by two blocks and eight neighbours each, the best order hides one task of four |
| small messages that pass large ones | Moves were under 1% of the critical path, and the next sweep needs the moved block anyway. Saves have connections of their own |
| a node computes its neighbour's block too | It would need that block's water and records every second sweep, which is more bytes than eight rims |
| **a deep halo at the cuts** | It is the one way under a trip a round, which `lowland` needs: 35,000 rounds at scale 16. See below |

A deep halo sends the same bytes a step, and halves the trips with 24 more cells. But the kernel takes one cycle at a time, and keeps records and a ledger only for a block's own cells. So a cut needs strips of its neighbours' cells as blocks of their own, whose
ledgers are dropped, with the water that each cell carries as one more layer, and with copies of any culverts and pumps. Which strips there are follows the cuts, so the list would depend on the placement, and every move would have to be a recorded choice.

[Rounds between machines](rounds-between-machines.md) has what real machines showed later.
