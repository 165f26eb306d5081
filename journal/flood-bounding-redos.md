# A bound on what a break costs, and a smaller copy

With [the first rule](flood-restart-points.md), a break with no warning could cost half of a run's steps, or all of them once a storm seemed over. And the copy raised
most floods' memory by 70%. The two pull against each other, since a tighter bound needs more copies.

## The bound

The restart point moves before the steps at stake *and those already redone* pass a ninth of the run. So several surprises share one allowance, and once
it is spent each costs a 64th. The guess that nothing surges after a storm is gone. What is left outside the bound:

| case | why |
| --- | --- |
| the last fifth of a stretch has no move, so the worst is 14% | a copy just before the end is rarely used |
| no move for fewer than 256 steps | a copy and its wait cost several steps, and the mirrored grid has only 885 |
| rain alone, while `max_dt_s` leaves room for a signal a quarter faster | a copy nearly doubled *storm*'s saves. A break there would go back to the start. None has been seen |
| the run's steps are an estimate, at the present Δt | a signal that falls later leaves fewer |

A river that reaches a cliff unforeseen, in 29 cases of other heights and distances, redoes at most 10.8% of its steps. With 0.3.0 it was 14.4%, and in about half of
the cases less than now. The steps after the cliff are shorter and swell the total, so none of these comes near the old rule's half.

## The copy

| option | bytes a cell, in *county*'s blocks | verdict |
| --- | --- | --- |
| whole tiles, as before | 40 | |
| own cells only, since the next sweep fills the halo | 32 | kept |
| no arrival times either: one is forgotten if the kept greatest depth is under the depth of arrival | **28** | kept |
| zeros left out | 22 in the rain, 16 after | counted, not built. A tile's length is fixed before its contents are known, so it would save no memory without another trip. Links already compress under a backlog |
| byte planes and deflate | 17 and 13 | likewise, and it would cost tens of steps for each copy |
| greatest values in 16 bits, as upper bounds | 22 | a map would keep a trace of a broken step, and depend on the restart point |
| only the water and its carry | 16 | the kernel would have to keep broken cells, and all that they reach, out of the records |

| flood | peak memory in MB: 0.2.0 with no copy | 0.3.0 | now |
| --- | --- | --- | --- |
| Missoula, sequential | 53 | 81 | 74 |
| Malpasset, sequential | 41 | 67 | 60 |
| *county*, on each of two nodes | | 1,007 | 904 |
| the mirrored grid, likewise | | 948 | 844 |
| a storm on 1,536² cells, likewise | 99 | 169 | 192 |

These are single runs. The last may be a save that still held the old copy when the new one was made, which I did not confirm.

**The bound has a price in saves.** With a save every 4 s, *county*'s saves averaged 1.31 GB, against 0.87, since each now has a new copy. Saves that are closer together than a ninth of the run
pay less. A copy that the runtime kept on disk, or left out of saves, would end both costs. It needs a new kind of tile.
