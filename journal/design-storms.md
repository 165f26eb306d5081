# Design storms: waves, reduced maps, and members that fail

Partly superseded: members now advance [in legs](legs.md), and no longer in waves.

A design study crosses return periods, storm lengths and patterns, so it has hundreds of members. All of them were in memory and in every save until
the run ended. 300 members of 77,000 cells took 2.7 GB on a node, and sent 17 GB of backups for 304 MB of results. One unstable member lost all the others.

## How many members at once

Memory should follow the cores. But the list must be the same on any number of nodes, and a member's next tasks depend on values that the list has read.
So the list itself fixes which members are under way together.

| option | verdict |
| --- | --- |
| choose the width from the cores of the first start, and record it | not built. `tiles.jsonl` and the list's hash would differ between a sequential run and a cluster's |
| make a whole member one task, with a sequential flow inside it | not built. Memory would follow the cores exactly, with no reads at all. But a save waits for running tasks, and real members last minutes. It would be a second solver for short members alone |
| fixed groups, one after another | not built. Each group would wait for its slowest member |
| a fixed number of slots, each refilled as its member ends | built. The width follows from the scenario, and `members_at_once` overrides it |

The price is that small members fill only a few dozen cores unless the user asks for more. The width changes no map, which a test holds.

A member's tiles are declared in turns with those of the others, so `with_scratch_tiles` could not discard them. `ScratchTiles` collects a job's tiles across
many calls. All of a member's files go through `export_now`, which already gave early fetching and a place in stored saves.

A member that ends has to wait for its last survey and for the lengths of its compressed maps. Each wait is put off by a round, so that the others keep the cores busy.

A late member's refusal would have come hours into a run. So before the first step, the edges of each different *site* are found once, and each continued member's
state is held to its ground. Members that differ only in rain, soil or roughness are of one site, and share their edges.

These members have 77,000 cells and last two minutes, with a median over ten and then a mean over the rest, on 2 nodes of 2 workers:

| members | most tile data on a node | a node's peak resident memory | backups of tiles | results |
| --- | --- | --- | --- | --- |
| 30 | 94 MB | 143 MB | none | 15 MB |
| 300 | 137 MB | 211 MB | 27 MB | 152 MB |
| 3,000 | 143 MB | 317 MB | 764 MB | 1,504 MB |

Tile data is flat once slots are refilled. About 40 kB a member still stays, for its scenario, its notes, and the names and stamps of its tiles and files.
Backups follow the run's length, so they can't be compared with the 17 GB of longer members above.

## Reducing

Members are ordered so that those of one group come in a row. Each copies its maps into a *sheet* of square pieces, because members may have different blocks.
A maximum and a mean take in each sheet at once. The mean's sums are 128-bit integers, since members end in an order that depends on the width.
An exact median needs every sheet, so its memory follows the length of its axis. Its pieces shrink as that grows, to keep a task's inputs near 32 MB.

Times of arrival and of the peak are not reduced: their greatest value is the mildest case. A dry cell's level counts as minus infinity. Using the ground's height
would have given a mean level wherever any member is wet, but the ground differs between members with breaches or buildings.

## A member that fails

Only an unstable flow, or a ledger that does not balance, ends one member alone. Every node sees that in the same survey, so the list stays the same everywhere.

Failing the run at its end would have left the sound members in `ledgerline-partial/`, with nothing for `verify` to check, and with saves that could only fail again.
So the run completes, and its report has an `error`. A third `status` was rejected, because readers of the report know only two.
The first version printed the error under `submit --wait` and still exited with 0, which its test caught.

## Speed

The flood is `members` of `bench/flood_sites.py`: a hundred storms on 320 x 320 cells. Times are of `run` and `verify` on 32 vCPUs with AVX2, as medians of three, in two sittings.
0.5.0 took 14.1 s (12.3 to 16.1) in the first, and 13.8 s (12.6 to 14.7) in the second.
Both came before idle workers shared a task's rows, which has since replaced the pieces.

| sitting | at once | blocks a member | also | seconds | times as fast as 0.5.0 |
| --- | --- | --- | --- | --- | --- |
| 1 | 100 | 4 | like the solver before waves | 9.0 | 1.57 |
| 1 | 32 | 4 | | 10.7 | 1.32 |
| 1 | 32 | 2 | | 9.9 | 1.42 |
| 1 | 32 | 2 | tasks cut into pieces by each member's share of the work | 9.6 | 1.48 |
| 1 | 32 | 1 | likewise | 12.0 | 1.18 |
| 1 | 64 | 2 | | 8.6 | 1.65 |
| 1 | 100 | 1 | | 7.9 | 1.79 |
| 2 | 32 | 2 | pieces by share, as in all rows below | 10.0 | 1.38 |
| 2 | 34 | 2 | no short last wave | 9.7 | 1.43 |
| 2 | 34 | 2 | blocks move at most every fourth round, which halves the 2.1 GB sent. **This is the default** | 9.6 | 1.45 |
| 2 | 50 | 2 | | 8.8 | 1.57 |
| 2 | 100 | 2 | | 8.5 | 1.64 |

On 8 busy vCPUs with AVX-512 the default took 15.3 s (14.4 to 15.4) against 24.8 s (23.0 to 25.1), which is 1.62 times as fast. The aim of 1.8 is missed on both.
The steps alone take about 205 CPU seconds on the large machine, so no schedule could gain more than about 2.0. A wave of 32 keeps 25 of its 32 cores busy. A wider one is faster, but
300 members would then take several times the memory of 30.

Larger blocks for members needed a ledger whose bits don't depend on the blocks. It is now in fixed point throughout, with one term for each patch of 4 x 4 cells.

**A wrong guess.** Cores idle most while one generation of members gives way to the next, when cheap dry members share rounds with costly wet ones. So a version made
rounds shorter, and gave each member as many rounds a batch as its heaviest block needed. With one round for a mean batch it took 9.6 s, the same as without. With two it took 10.0 s,
and on 8 cores six were a quarter slower than none. The likely cause is that each further round costs a read. It was dropped.

Every member still parses the scenario's tables for itself. With thousands of culverts, that takes megabytes a member.
