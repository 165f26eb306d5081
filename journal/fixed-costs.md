# What a task costs besides its updates

## The problem

[Half of a storm's time](flood-kernel-cycles.md#the-roofline) was what a task costs whatever its water does. A town's cells mostly wait all 16 steps, so that share is greater there. A member with almost no
water cost a fifth of a wet one. And [walls](walls-and-banks.md#what-070s-fixes-cost-together) had slowed a town by 30%, with no profile to say why.

The machine was a shared Xeon of the fifth generation, with 2 MB of second cache for each core, and no hardware counters. One run's time varied by a quarter from minute to minute. So **the builds that are compared ran at once on
one vCPU**, and the figures are their user seconds. Twins then agree to about 1%. Each figure is one such run, and caches are colder that way than in a real one.

The floods are cut down: the first 700 s of `town`, a day of `lowland`, a million cells of `county`, half a million of `radar`, a sub-grid river, and single members of `outlook` at scale 4.

| share of the time, at first | town | wet member | dry member | lowland | county |
| --- | --- | --- | --- | --- | --- |
| loops for walls | 25% | | | | |
| copying into patches and out | 16% | 11% | 15% | 6% | 8% |
| prefetching | 5% | 3% | 2% | 4% | 2% |
| first fluxes, first judging and last depths | 11% | 8% | 10% | 3% | 9% |
| searching for water | 1% | 1% | 9% | 5% | |
| rims | 3% | 5% | 30% | 8% | 2% |
| placing rain | | 1% | 15% | | |
| the order of rows and steps | 7% | 6% | 1% | 13% | 6% |

## The floor

A town's patch has 11 cache lines in its tiles, and 19 in the sheet. One core brought about 12 GB/s from the third cache, so reading the tiles takes 60 ns, which can overlap with computing. Copying took about 220 ns.
I took that for instructions, since it was twelve loops, each with its own checks of bounds. **That was wrong.** One loop with a quarter of the instructions took the same time.
The sheet's ring has outgrown the second cache, and stores miss their lines one after another. The same code with AVX2 is only a quarter slower, which says the same.

## What each change gained

All but the changes to walls leave every map's bits as they were. The ledger's last digits differ, since its terms are grouped otherwise.

| change | town | lowland | county | radar | sub-grid | dry member |
| --- | --- | --- | --- | --- | --- | --- |
| slabs, resting and soaking patches, and rain that is placed once | not apart | −1% | 0 | 5% | 0 | 35% |
| and prefetching by masks | 8% | 6% | 4% | 9% | 3% | |
| asking for the sheet's lines before storing to them, by itself | 6%, and 8% with AVX2 | | 3% | | | |
| walls in fewer cache lines, with others' changes that left the steps alone | 7% | | | | | |

**Slabs.** Four patches side by side are four whole vectors of a tile, and eight shuffles turn those into patches. That halved the time of storing. More important, a formula of single cells now needs no patches at all.

**Soaking.** Drizzle on soil woke every patch, for about 1,000 instructions by count. If nothing flows and the soil takes all the rain, the patch's haste is 0, so it is due only if a neighbour asks. It now takes about 75, in the tile's rows.
A neighbour's face reads its gain, so loading finds that. A patch whose film is filling has a haste, and takes its steps as before. Skipping those too would change bits.

**Resting.** A block knew one rectangle that held its water, which for a winding river is all of it. Now each row of patches has a bit for each that rested, in halo columns that the records never used.
Those bits are in the tile, so a replay finds the same, and no process has to remember anything. A film on sealed ground rests too.

**Rain.** Each frame found every cell's pixel anew. A block now keeps its runs of cells under one pixel, and a frame only fills them. Each member still finds them once, which is 0.5% of a dry one.

**Prefetching.** Half of its time went to choosing the next range. It now has an address and a mask for each layer, and is inlined.

**A breach** made each later task copy its block's beds twice, and pass over all its cells. The cut beds are now kept.

**A dry member** of a million cells, solved alone in 32 blocks, took 4.2 s where 0.6.1 took 6.4, and 1.8 s in blocks of 464. The wettest took 78 to 95 s, as the machine's load went. So it costs about 5% of that one, or 2% in the
large blocks. These ran one after another, and the first figure has the other changes since 0.6.1.

## Walls

About 40% of a town's patches have a face that reaches, since kerbs count as banks. They cost twice a plain one in the faces' loops. Their first fluxes cost over ten times as much, because each patch's 18 cache lines came from
main memory with no warning. Until the water tops a wall, its mean gain is linear in the level. So five lines serve, and they are prefetched. The rest are read only when a face needs them.

The table has a first form, with three lines for sheer walls and 15 for kerbs. Both change widths in their last bits. The limits of the walls' tests are as they were.

What is left of the 30% is the formulas themselves, with AVX2 about 800 more instructions for each update of such a patch, and 6 to 13% more updates. A rule that left thin sheets of water to the plain loops would win most of that.
I did not try it, because a gutter is just such a sheet, and a face's flux would jump where the rule sets in.

Finding a town's walls takes 1 µs a cell, which was over half of a short member's time. A process now keeps 64 MiB of them, by a hash of all that they follow from. Thirty members of ten seconds went from 14.1 s to 6.3. The second build also had legs, but by the profile the walls were about 7 s of that.

## What lost

Each was a switch in one build.

| idea | result |
| --- | --- |
| huge pages for the sheet | the same time |
| no prefetching of tiles at all | 0 to 3% slower |
| prefetching those into the second cache only | within 1.5% |
| prefetching the sheet's next rows between the loops, for loading or for storing | from 2% faster to 2% slower |
| prefetching the sheet in the loop of the last depths, or the water before it is stored | the same time |
| clearing a patch's sums only when its depth first changes | 1.5% on the town, and −1.5% on the county with the next |
| ending and storing 16 patches at a time, to stay in the first cache | the same time |
| putting the walled patches of each eight last, so that branches are foreseen | 2% with AVX-512, and nothing with AVX2 |
| two shorter loops in place of the walls' `drive` | the same time |
| blocks of 64 cells, whose ring fits the second cache | a fifth less for each patch that is loaded, and far more halo |

## What stands in the way

- **Rims** are over half of a dry member in small blocks. A rim is a new version of its tile at each sweep, so even zeros are written and read. Only larger blocks, or a list that skips still sweeps, would end that.
- **Judging.** A patch that waits all 16 steps still has its first fluxes, its judging and its last depths, which cost as much as its one update. Only a longer cycle shares those out, and that needs a wider halo.
- **The ground's layers** are copied into the sheet by each task, which I put at 4% of a town. Reading them in place needs a second copy of them in patches, for about 16 more bytes a cell. It is not built.
- **Open faces** are scalar, and take 7% of a catalogue on 200 by 200 cells.
