# An export that fell behind kept old versions in memory

**Found by** CI: `early_exports_stay_in_no_nodes_memory_and_in_no_save` broke its bound of 24 tiles once in four full runs, and once in 100 alone.

## Cause

A trace of what a node held at its peak showed five or six generations of its own tiles, all overwritten and all still owed to the other node.
Nothing waits for an export's task: it has the lowest priority, and its output is a receipt. The steps, which other nodes and `flow.read` do wait
for, went on without it. But a node's watermark stops at its earliest unstarted task, so one late export made the *other* node keep every version
written since, up to the 32 MiB that copying may leave behind. The test was right, and the promise was not kept.

## Fix

`export_now` ends by waiting until this node has started the tasks of the last call that exported from one of the same groups. An export is then at
most one call behind.

Peaks in tiles, over 480 runs of the test's program each, twelve at a time on a machine with a load of about 90:

| build | median | 20 or more | 24 or more | most |
| --- | --- | --- | --- | --- |
| 0.4.0 | 16 | 59 | 19 | 45 |
| with the wait | 12 | 0 | 0 | 17 |

`an_export_that_falls_behind_makes_no_old_versions_pile_up` delays one export by a second, and fails without the wait.

## Options

| option | outcome |
| --- | --- |
| Make a task wait, and not copy, while an export of this node needs its tile | My first guess. It misses the cause: the versions that piled up were owed to the other node, and their own exports had run |
| Wait for the last call, whatever it exported | Runs independent members of an ensemble one after another, if each ends with an export |
| Wait for the call's own tasks | The tightest bound, but it stops the walk at each snapshot, like a read |
| **Wait for the last call that shares a group** | chosen |

I also suspected saves, which pin versions. None of the traced peaks had a save under way.

## Cost

A program that walks one member's many snapshots before the next member's begins that member only when the first is at its last snapshot but one.
Walk the members step by step together to have them run side by side. Exports whose groups are all new each time are not held.
