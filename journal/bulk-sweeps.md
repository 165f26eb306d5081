# A sweep costs a node only its own blocks

## The problem

Every node walks every task. For a block of a flood that was not its own, a node built 20 accesses, hashed them, and stored 11 new
versions: about 400 ns in each sweep, or 33 ms at 80,000 blocks. That overlaps computing. But a restarted node walks from the top while all others wait, so a loss
cost about a tenth of the run's age at 1,000 nodes. The flood's survey also gave every tile of its tree a byte for every block of the grid.

## How it was measured

An *observer* is a flood program patched to walk as node 333 of 1,000, to run no kernel, and to take each `flow.read` from an earlier run's log. That is a
restarted node's walk without the engine. The flood had rain on 4,000 by 5,120 cells in 80,000 blocks of 16 by 16. Times are the thread's CPU time in the
`dev` profile, old and new in turn, on a machine with a load of several hundred, so they vary by a factor of two.

| three runs each | a batch of 4 sweeps and a survey | the start, up to the first survey | memory |
| --- | --- | --- | --- |
| task by task | 113, 150 and 157 ms | 0.50 to 0.70 s | 105 MiB |
| the grid's sweeps in bulk, with smaller records of blocks and groups | 2.4, 4.1 and 6.0 ms | 0.43 to 0.52 s | 81 MiB |
| the survey's levels as sweeps too, and rims' lengths by formula | 0.7, 0.7 and 0.8 ms | 0.30 to 0.37 s | 82 MiB |

That is about 2 ns for each block and sweep, in place of 440. The batches above have no cut of the patches, which comes every 16th, and no glance, which adds 18 ms.
By the earlier estimate of 300 ms for a sweep at full size, walking from the top now takes under 0.1% of the run's age, plus the start. No restart was timed at that size.
A task outside any sweep costs what it did, within the noise: 11 to 17 ns to skip before, and 14 to 15 after.

Real nodes on one machine ran 2.4 million tasks on 16,384 blocks of 16 by 16, once, with the second row's code. 32 nodes took 337 s of CPU, and 256 took 534 s: 1.59 times as much, where the aim was 1.4.
They also made 2.7 times as many transfers, and had the slow glances, which the third row's code mends. The old code was not run beside it.

## The options

| option | why or why not |
| --- | --- |
| Make skipping a task faster | It must touch 20 tiles' states, so it stays at tens of nanoseconds a block, and grows with the grid. Not built |
| Keep the old hash | It chains every access of every task through a multiplication, so it can't be had without visiting them all |
| Store each sweep's accesses, and apply the last sweeps when an outside call needs a version | The survey is such a call after every batch, so each batch would cost a whole pass, and the accesses take 160 bytes a block. Not built |
| Keep owners real, and let only versions lag | Chosen. `Walk::skip` looks only at owners, homes and copies, so it needed no change, and an outside call derives one tile's version in constant time |
| On any move, pass all tasks until nothing changes | Two sets of rims change owner in two sweeps, and two more must find that they are done. With the claims at hand, waking just the tile's writers was as simple |
| Index each tile's readers too | It would spare the one whole pass after a tile has come to this node, at 4 bytes for each read. Not built |

A tile has one *claim*: a series of sweeps, a place in it, and which of its 16 patterns write the tile there. Whatever does not fit that, such as a tile that two
blocks write, makes its task one that is always visited. So odd programs are slower, and need no code of their own.

`Grid::sweep` takes a closure that may name other tiles at each call, so it has to call that for every block. It hashes the answers into the key, and programs need no
change. `sweep_keyed` and `Flow::sweep` take the key from the caller. A wrong key can't give a wrong answer: every task is visited by the node that was going to run it, which compares
its accesses with a 32-bit digest. Python derives the key from the operands. Its sweeps that only read, and those with `ll.each`, still cost something for each block.

The list's hash changed for programs with grids. `verify` sees the release in the report, and has its sequential run hash each task as before. Saves needed nothing new: those of a
rebuilt program, of 0.5.0's scripts and of its floods were refused and kept already.

## The survey and the dealer

A subtree's tile now lists its own wet blocks, at 20 bytes each, and the root alone makes the byte for every block. At 80,000 blocks the two trees took 416 MB, and the one takes
about 8 MB. A rectangle for each subtree was the first idea. But blocks join the tree as they wake, so on a river with two fronts every rectangle is the whole grid. The tree's
shape is now the one of all reductions, with 16 children in place of 32, which changes the last bits of the volume ledger.

A block that wakes joins the node of a neighbour, and the patches are cut early only if a node then has a tenth more than its share. A test checks that rule, but its gain on a large river was not timed.

## How it was checked

- Random lists are walked by every node in three ways: with jumps, through each task of each sweep, and with no sweeps. The notes for the engine, versions, owners, copies, marks and writers'
  hashes must agree, under moves, shifts, restored cuts, reads and outside tasks. Each of 12 mistakes that were put into the walk by hand made that test fail.
- `ledgerline-sim --sweeps` ran 52,000 new seeds, in which walks jumped over 7 million tasks. Four seeds failed, and each fails in the same way if its walks
  take the same tasks one by one. So the longer programs have found faults in recovery or in its checks: two in the zones of a save's copies, one in a repair, and one
  when an old registry comes back during a reshard.
- Results that 0.5.0 made of a Python grid verify, also with `--recompute`.

## Wrong guesses, and what is left

- With sweeps in bulk, the first profile still showed 60 ms a batch. That was the glance for the web page, whose hash table missed the cache for every block. An ordered map takes 18 ms. It comes at most 25 times in a run, so a short run overstates it.
- The simulator's programs had at most 120 steps. The first 64 positions are all stops, so no walk would have jumped. Programs with sweeps have up to 400.
- A grid that grows learns three patterns anew after each wake, each by a pass over all blocks. So a river whose blocks wake in every batch gains less.
- Memory fell little. A node still keeps 32 bytes for each of a foreign block's 20 tiles. To go much lower, rims would need no state of their own.
- Declaring 1.6 million tiles takes half a second, and a restarted node does that too.

## The rest of a foreign block

A profile of 256 nodes against one of 32 showed 63 s more in the programs' threads. Each line below is its own share of that, or of a later profile's difference.

| cost | seconds | what was done |
| --- | --- | --- |
| Glances, block by block | 9, and more in copies | `Grid::for_each` makes them a sweep, and likewise the restart copy, the rain, and the first and last tasks. It shares the grid's series, since a tile has only one claim |
| Measuring the heap | 6 | It was paced by the wall clock, so idle nodes paid too. It goes by the process's CPU time |
| Formatting names | 5 | A block's label is hashed from its numbers, and only the owner spells it |
| Cutting the patches anew | 7 | No cut is tried if even a perfect one would not pay, and one that is tried asks for fewer shapes |
| A pass over all blocks for each pattern, after any tile came to the node | 10 | A pattern notes which runs of 32 records each word of 64 tasks uses, at a few bytes a task, and wakes only those |

The eight rims of one turn now share one record. A block then has 10 records in place of 24, and costs a foreign node about 0.8 KiB in all, with the flood's own lists.
Keeping no state at all for foreign blocks would need every visit and move to make it real first, and was not built.

**The aim of 1.4 is not met.** On 16,384 blocks of 24 by 24, with 2.1 million tasks on 8 cores:

| CPU seconds | 32 nodes | 256 nodes | ratio |
| --- | --- | --- | --- |
| `--save-every 10000`, three runs in turn. The 256 made one save, and the 32 none | 222, 231, 232 | 335, 365, 371 | 1.51, 1.58, 1.60 |
| `--save-every never`, once | 196 | 289 | 1.48 |

Of the 111 s by which the last pair's profiles differ, the programs' threads have 37, the sockets' threads 32, the workers 27, and the save and the reports 16.
The 256 nodes send 3.6 times as many rims, and 13.5 GiB in place of 4.5. So the first row would stay above 1.3 if the walk were free.
What is left of the walk is spread thinly: learning eight patterns, declaring, the dealer's pass over each survey, and the maps.

### A real restart

One of 8 nodes was killed 51 s into a flood, just after a save. The figure is the CPU time of the new process's own thread, until its workers began.

| blocks | seconds | of the run's age |
| --- | --- | --- |
| the usual ones, on 4 million cells | 0.056 | 0.11% |
| 4,096 of 24 by 24, the smallest that there are | 0.58 | 1.1% |

In the second case the node passes 320,000 of its own tasks at 1.8 µs each, and running one took only 120 µs.

The differential test now has sets, and its plain walk has none. Three mistakes that were put into the sets and the waking by hand each made it fail. 4,000 new
seeds of `--sweeps` passed. The simulator's programs have no sets, and too few tasks in a sweep to test the waking.
