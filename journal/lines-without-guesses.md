# No line is dropped on a guess

Four known issues were about printed lines. This page has the rule for each, and what no rule can do.

## Lines whose author is unknown

[Lines are known by their task](bug-lines-were-doubled-or-lost.md), and all bytes that came in no frame counted as the walk's. That was a guess. A pure kernel's child printed a line in ten saved tasks,
so after a restart the next ten equal lines passed for repeats.

| option | outcome |
| --- | --- |
| Frame all of the walk's lines, and show every bare one | The first plan. C's `printf`, Fortran beside the shared library, and all that precedes the flow come bare. Ordinary programs would repeat their whole log at each restart, and the tests of exact counts in those languages would have had to go |
| Keep a stand-in for C's `stdout` for good | Not built. It takes no `wprintf`, and does nothing for Fortran |
| A frame before and after each pure kernel | Not built. It costs four system calls for a task of a microsecond |
| **The node says when bare bytes may be anybody's** | Chosen |

Bare bytes are certainly the walk's while no kernel runs on a worker. So node 0 sends one frame when the first such kernel begins, and one when the walk next wakes with none running.
In between, the walk's own lines get frames, and bare lines get an identity that no other process shares. In a Rust program that never ends, and a task costs two loads more.
Behind a wrapper's pipe no frame can pass. There only the lines before the node's first report count as the walk's, since no task has run by then.

In `test_no_line_of_a_pure_kernels_child_process_is_lost`, 40 lines are due and up to five tasks are redone. It now shows up to 45.

One more guess went: a restarted node's lines of tasks older than the last 65,536 counted as shown. They now come again. One stays. After 65,536 different texts the walk's lines are only counted,
which trusts a walk that has repeated so many to repeat the next. Without it, each restart would show all of a long log again.

## A wrapper's filter

`./model | sort` showed nothing, since `sort` was killed with its node. [The earlier page](bug-a-wrappers-filter-keeps-the-last-lines.md) found that nothing tells the host when a filter is done.
But the node can see it: `/proc` names the readers of its pipe, and theirs. It closes its output, and waits for them before its last report.

Waiting for the pipe to close would have cost every such run its full 10 s, since the shell holds it. So would waiting for `tee` in `timeout 1h ./model | tee log`, where `timeout` holds the input open.
If another process writes to the pipe, it is therefore enough that the filters have read all and sleep. `sort` still loses its lines there, and when its node is killed. Only the filter has them.

## Withdrawn lines

A line that a damaged input had made wrong stayed in the log, like a right one.

| option | outcome |
| --- | --- |
| Hold lines until a save vouches for them | Not built. They would be up to ten minutes late |
| Delete the lines since the save, and forget that they were shown | Not built. `logs --follow` counts lines, and every lost machine would double right ones for it |
| **Mark them, and take the mark off when sound work prints the same text** | Chosen |

The log notes where node 0 sealed each save. Lines before that stand, since saved tasks never print again. A line can still be wrong and unmarked if another machine's copy rots after its own seal, and node 0 prints from that before it seals.
A terminal can take nothing back, so `run` and `wait` only say that lines are withdrawn.

## Output on full disks

While most voters' disks are full, the log is thinned to 1 KiB a second. We looked for a way to keep it all.

| option | outcome |
| --- | --- |
| Commit it anyway | [Measured before](full-disks.md): four noisy runs and a stranger took the registry's reserve from 12.4 MB to 9.4 MB in 12 s. Once that is gone, the `cancel` that would free room can't commit |
| Hold the program up until there is room | A full disk would stop runs that need none of it |
| Keep lines in the leader's memory, and serve them from there | Not built. A saved task never prints again, so a new leader would lose them with no mark. Holding saves back instead would trade work for lines |
| **Thin it, say so, and point to the node's own log** | Chosen |

No disk of the registry can take the lines, and memory can't be promised. But node 0's machine already keeps up to 2 MiB of them, in memory until its disk has room. That is more than the registry ever keeps.
So the mark in the log now names `logs --node 0`, and the manual states the limit. A run that ends while that disk is full too loses them.
