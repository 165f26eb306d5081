# Four things grew without a bound

Models that tested the runtime reported the first three, and the last was known. None changes a result.

**Rereading early parts: fixed.** At each save, `run` read through every copy of every early part, which is quadratic in a long flood. It now mends at once
the parts that lack a copy or whose copies differ in length, and reads about 256 MiB of the others in turn. The price is that rot in a large set of
parts is found some saves later. Test: `lost_copies_are_made_at_once_and_the_others_are_reread_in_turn`.

**The list of removed parts: fixed.** The registry names a removed run's parts until every member has been seen without them, so one machine that stayed off
kept them all. Removals now add none beyond 65,536. Machines that are up delete their copies at `rm` anyway, and one that returns deletes unlisted ones after
`--keep-files`. Test: `removed_parts_that_are_never_swept_stay_within_a_bound`.

**Interrupted reshards: [fixed later](../saves/saves-piled-up.md).**

**What `--memory` leaves out: open.** The walk's window narrows by what `malloc` has handed out, so it misses what tasks hold from another allocator. We tried adding the process's other resident memory to that measure.
These are a node's peak MiB, with tasks that each capture 1 MiB:

| allocator | 600 tasks, before | with the change | 2,400 tasks, with it |
| --- | --- | --- | --- |
| a mapping for each | 520 | 64 | |
| jemalloc | 540 | 109 | 123 |
| jemalloc, set to keep what is freed | | 185 | 390 |

It helps, but gives no bound: if an allocator keeps its memory, waiting for the tasks does not show what they held. And tiles count too, so every program's walk waited for all its tasks as those grew, 56 times in the *river* on 12 nodes. It was not kept.
It has [since been fixed](../programs/an-own-allocator-had-no-bound.md).

A sender's packing history and a node's map chunks each take at most a quarter of `--memory` more. We tried taking those quarters from the tiles' share. Correct programs were then refused, and `many_tasks_that_each_barely_fit_complete` failed.
Nor would it cover a receiver's history, which its senders choose.
