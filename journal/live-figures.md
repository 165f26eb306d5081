# Showing a flood while it runs

## The problem

The page and `ps` showed tasks and saves. A modeler who has mistyped an inflow wants to see that in the first minute, in
hours, cubic metres and metres of water.

## Options

Only the last was built. The others were ruled out by counting.

| way | why not |
| --- | --- |
| the program reads a small map, and shows it | a read goes to every node and into `reads.bin`: 16 KB to 600 nodes is 10 MB from one link, 25 times in a run, and every walk waits for it |
| put the figures in each node's status | that is sent ten times a second, and compared to find deadlocks |
| **a kernel shows what it has computed, through a report of its own** | chosen |

Each awake block's owner shrinks its depths into a small tile, and one task joins those and hands the digits to its node.
No walk waits. The time and the ledger were already in the survey that every node reads. A node reports at one look at
its status in five, and only after a change.

Values are text. The registry keeps a run's last view, and text needs no rule for NaN or units. The map is dropped from
that view, as it would be 16 KB for every run until its removal.

A glance costs one pass over the awake depths, 25 times in a run: on Missoula, 25 ms of 20 s in kernels. It is taken by simulated time,
as the list can't depend on a clock. It may show water of a batch that is later redone.

## Not built: results before the end

An export at a point of the list, which leaves memory and the saves once it has its copies, and a `fetch` of what is
ready. A kernel that appended to a file on its node would be simple, but a node that restarts from a save skips the
tasks before it, so a moved node would lack those snapshots. The bytes have to be tied to the commit of a save, and the
engine has no way yet to retire a tile. Compression has eased the memory: a snapshot now takes its compressed size and a
quarter of a byte for each cell, where it took 4 bytes.
