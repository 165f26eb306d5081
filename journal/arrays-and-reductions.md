# Arrays, placements and reductions

## Groups that don't depend on the node count

The list hash covers group ids, and a run must have one hash on any number of nodes. So an array's group id is a hash
of the placement's rule, the grid of tiles and the tile's index, and only the node beside it depends on the count.

That also answers how one task writes two arrays, as conjugate gradients do: arrays that are cut and placed alike get the
same ids with no call to align them. Leaving the rule out of the id was considered, so that the list hash would be the
same under any placement. It was dropped because a task on two differently placed arrays would then pass sequentially
and be refused only on a cluster.

## Patches for any node count

A p by q grid of nodes degenerates into strips when the count is prime. `blocks` and `weighted` first cut one path,
which snaked through bands of tiles, into runs of equal cost. The test holds the cut edges under 2.3 times the square
root of a node's share, for each node; perfect squares give 2. It includes 41 and 600 nodes.

That was right for nodes and wrong for machines: the nodes of one machine lay in a strip. They now use the repeated halving
that the flood got first (see `flood-placement.md`). Counted on 283 by 283 tiles and 600 nodes, in a model of both rules,
the mean number of tile sides that leave a machine:

| nodes a machine | 1 | 2 | 3 | 4 | 8 | 16 |
| --- | --- | --- | --- | --- | --- | --- |
| snake | 47 | 68 | 88 | 108 | 184 | 312 |
| halving | 48 | 64 | 101 | 90 | 119 | 162 |

Three nodes a machine lose, because halves start at even node numbers.

## Exports of rectangles

A matrix's tile is not one run of the exported file. Rather than tasks that reshuffle tiles into bands, which would send
the whole array between nodes, an export can name evenly spaced rows, and the owner writes each where it belongs. The
same call strips a grid's halo. The price is one piece for each row of each tile.

## The reduction tree

Its tiles are declared once, so a loop reuses them, and the handle is two numbers. The fan-in of 16 was reasoned and not
measured: four levels cover 65,536 parts. It can't be tuned later without changing results. The total has a tile of its
own even when there is one part, so that a task may read the last total while it writes the next part. The conjugate
gradients example does just that.
