# Moves, and tasks that write several groups

## The problem

A tile stayed for ever where it began, and a task's outputs had to share a group. So a river's blocks had to be
scattered in advance, and a tiled QR could not be written: its reflections change two rows of tiles at once.

## One idea for both

A version belongs to the node that wrote it. A move changes only the group's home, which is where the next writer runs.
A task with outputs in two groups is then the same case as the first task after a move: it overwrites a version that is
elsewhere. To the old owner that task is one more reader, so keeping, replay and saves needed no new code.

The other way is to ship a group's tiles at the move. That needs a position for each tile, and it sends tiles that
nobody will use again. It was not built.

The walk needs an owner and a home for each tile. They fit in the same 16 bytes, because a size needs only 31 bits. The
table from groups to tiles is built at the first move, so other programs don't pay for it.

## The handover

Resharding needs every committed save to include all earlier writers of its tasks' outputs. Two things can break that:
the new owner starts its task before its cut and after the old owner's; or the old owner restarts, and cuts before it
has redone a task whose output it had given away.

| option | outcome |
| --- | --- |
| Put the sender's cut number in every `Have` | The first plan. It orders cuts without faults. After a restart, though, the bytes may come from a relay, an old copy or a log of reads, so each would have to carry its owner's incarnation, and the log has nowhere to keep one |
| After any restart, hold saves until the node has redone all that anyone had received from it | It delays saves in programs that never move anything |
| **Ask the old owner directly, once for each overwritten version** | Chosen. One 48-byte message, asked for when the task is walked, so it travels with the bytes |

The direct answer also carries the stamp, so a write-only output needs no bytes at all. And the restart needed no change
to the coordinator. When a link resets, the new owner raises the other node's entry in its cut's `heard` to the last
writer that it took over. The existing commit test then refuses saves until that node's prefix has passed it.

A plain test of "the old owner's prefix is past the writer" at every commit would be wrong: tasks start out of order, so
healthy saves would fail. That is why it applies only to handovers from before a reset.

With each rule off, of the first 3,000 seeds, this many failed:

| rule | seeds | how |
| --- | --- | --- |
| 14, ask even with a copy | 6 | a save has an overwrite, and not the write before it |
| 15, cut first | 2 | the same |
| 16, redo after a restart | 3 | the same |
| 17, owe the old version | 651 | needless roll-backs |
| 18, report progress | 467 | deadlock |

## Who writes the results

Only the node that declared a tile knows its name and exports. Keeping those on all nodes costs memory and time for
every tile on every node. Sending them with the tile needs them in saves too. So the declaring node fetches the final
version instead, before it reports that it has finished, while saves and recovery still work as usual. The cost is one
transfer for each tile that ends away from there.

Running a read-only tile's recipe again at its new home was dropped. It would save one transfer, but a recipe that ran on
the program's thread can't be run later, and the recipe would have to be kept on every node.

The simulator found the one thing forgotten: a lost node that had declared no tile stopped the run with no names, in 4
of 10,000 seeds aimed at disks. A node that looks for its save now learns every tile's name.

## Turning costs into moves

`balance` repeats the recursive bisection that places blocks, with the present homes in mind. In its test, a disc that
costs ten times as much as the rest crosses 48 by 48 tiles in 100 steps. Tiles moved in all:

| | 16 nodes | 7 nodes | 12 nodes, two of them slow |
| --- | --- | --- | --- |
| a fresh cut at each step | 18,575 | 9,245 | 13,410 |
| **as built** | 10,101 | 5,639 | 9,151 |
| without preferring a cut's present direction | 14,816 | 6,928 | 10,468 |
| with that preference three times as strong | 9,456 | 5,639 | 8,562 |
| without letting a cut be 2% off | 10,428 | 5,727 | 9,283 |
| moving for any gain, and not only for 5% | 9,768 | 5,691 | 9,288 |

Keeping directions is most of the gain. A stronger preference moves up to 6% fewer, but lets patches get longer before
they are turned. The 5% threshold does nothing here, where the load never rests. It is there so that a steady load with
a little noise moves nothing. At every step the busiest node was within 15% of its share, and the cut edges within 25% of
a fresh cut's. Diffusion between neighbouring patches was not tried.

End to end, a Python grid of 16 by 16 blocks ran 40 sweeps on 8 nodes, with a moving disc whose blocks sleep 10 ms and the
others 0.5 ms. Three alternating runs took 9.30 to 9.39 s as placed, and 3.15 to 3.36 s with `balance` before each sweep.
Transfers rose from 13,884 to 18,636, and the result had the same bytes.

## What it costs other programs

Skipping a million tasks, as the last of 600 nodes, took 524 million instructions in `skip_cost` against 542 million
before, by Cachegrind. The check that outputs share a group is gone, and that outweighs storing the owner. The best of 15
alternating runs was 18.4 ns a task against 17.9, on a loaded machine whose runs ranged up to 28. A tile still takes 26 bytes.

Nine benchmark lists on 8 nodes, seven alternating runs each, gave medians from 12% faster to 17% slower, and CPU times from
equal to 16% higher. The machine's load was about 100 on 32 cores, and the new build held other changes too. Profiles of
`skip` and `zipf` just afterwards had 5% fewer samples in the new build, with no new function near the top. So these runs
don't resolve a difference of 5% either way.
