# Letting task lists shift

## The problem

A [shift](shifting-shares.md) reaches only what no node has walked, and a node walks 16,384 of its own tasks ahead. So most lists were walked to their end at once,
and a lost or slow machine meant a [reshard](resharding.md). On 600 nodes one cost 50 s, with 33 s of work left.

## Staying near

| option | why not |
| --- | --- |
| A window of two seconds of a node's own tasks, for every program | An ensemble that is listed member by member needs a window of as many members as there are workers. It would run on one |
| The same, widened while workers idle | Workers idle in every uneven list, and during every loss. What has been walked can't be taken back |
| A limit that the coordinator moves on | A run must go on while the registry is down |
| A `flow.read` now and then, as floods have | It changes positions, and so breaks saves and the count of transfers |
| **Stretches, cut by the list's own work and chains** | Chosen. The others were weighed on paper |

A stretch ends once its work would keep all cores busy for half a second, and for as long as its own longest chain. A node walks on once it has started its tasks of the stretch
before the last. A list with too few chains never ends a stretch, and is walked as before. On 8 nodes of 2 workers with sleeping tasks, one run each:

| seconds | `basin` | `cholesky` | `ragged` | `ensemble` |
| --- | --- | --- | --- | --- |
| before | 4.31 | 4.40 | 21.75 | 33.43 |
| with stretches | 4.30 | 4.41 | 21.84 | 33.47 |

**The wrong guess was that time is all that a short walk can cost.** On 12 machines `cholesky`'s peak rose from 372 to 1,384 MiB a node. A copy goes when the walk passes
its tile's next write, or the list's end, and a finished panel has no next write. The list now names the tiles that it has used for the last time, and the peak is 284 MiB.
That takes one more pass, so it is left out for lists that were too long to be walked at once before, too.

## Single tiles

`basin` has four groups a node on 12 nodes, and one of them holds the river. Whole groups would give four nodes a quarter more bytes, and one of those two thirds more work.
Tiles in runs would put all the river on two nodes. So tiles of each size go to the takers in turn, which needs no knowledge of their work.

- Scattering a group whose tasks pass large tiles to each other would swamp the links. A list is split only if its first tasks pass under 100 MB for each second of work. That bound is reasoned, and was not measured.
- A parked node keeps one tile of each size. With no task it would walk to the end, and no second shift could follow.
- A resumed run makes its shifts again, so those in older saves must still move whole groups. They are at even positions, and new ones are at odd ones, which spared a new format.

## Measured

On 12 machines of 8 vCPUs with default options, one run each. None resharded, and `cholesky` had the same tiles with and without its loss.

| | no fault | a machine frozen | added | tasks redone |
| --- | --- | --- | --- | --- |
| `basin`, at 60% | 28.8 s | 34.2 s | 5.4 s | 0.3% |
| `cholesky`, at 60% | 36.9 s | 41.2 s | 4.3 s | 0.6% |
| `cholesky`, at 80% | 38.9 s | 42.3 s | 3.4 s | 0.5% |

The others work on for over a second after the loss, and the lost node shares its host for about 3 s before its walk comes to the shift.

A longer `basin` lost a machine after 210 s, and took 435. Its pace went from 3,230 tasks a second to 2,890, where eleven machines of twelve would do 2,960. By the first pace
it would have taken 404 s with no fault and 422 s on the cores that were left, so the loss added 3% beyond those.

## When a run still reshards

A program that has walked most of what is left can't shift. It reshards only if that part repays three times the cost, in which the program's start now counts as it was timed. On 600 nodes
the start took 9 s, and had been taken for 1. That run was not repeated.
