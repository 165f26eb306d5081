# No line is dropped on a guess

Four known issues were about printed lines. This page has the rule for each, and what no rule can do.

## Lines whose author is unknown

[Lines are known by their task](bugs/results/lines-were-doubled-or-lost.md), and all bytes that came in no frame counted as the walk's. That was a guess. A pure kernel's child printed a line in ten saved tasks,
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

One more guess went: a restarted node's lines of tasks older than the last 65,536 counted as shown. They now come again.

After 65,536 different texts the walk's lines were only counted, so one that differed after a restart was dropped. To remember them all has no bound, and to forget them shows all of a long log again at each restart.
Now they are known by blocks of 256, with one running hash for each. A restarted node's lines are held until it has got as far in the block as the first one. If the hashes differ, the whole block is shown again.
So a million lines take 4,000 entries, and no line is lost. A line that is added or left out shifts all later blocks, and those come twice.

## A wrapper's filter

`./model | sort` showed nothing, since `sort` was killed with its node. [The earlier page](bugs/results/a-wrappers-filter-keeps-the-last-lines.md) found that nothing tells the host when a filter is done.
But the node can see it: `/proc` names the readers of its pipe, and theirs. It closes its output, and waits for them before its last report.

Waiting for the pipe to close would have cost every such run its full 10 s, since the shell holds it. So would waiting for `tee` in `timeout 1h ./model | tee log`, where `timeout` holds the input open.
If another process writes to the pipe, it is therefore enough that the filters have read all and sleep.

That lost `sort`'s lines behind `timeout`, and the last 4 KiB of any filter that buffers.

| to end the filter's input | outcome |
| --- | --- |
| Stop the shell, and kill `timeout` | Not built. A container's starter holds the pipe in the same way, and the node would die with it |
| End them in order when the run is complete | Not built. A cluster's log is closed by then |
| **The supervisor has the waiting ancestor call `close`, by `ptrace`** | Chosen. That process then waits on, so the wrapper's later steps still don't run. If it can't be traced, all is as before |

**A filter that is killed has no fix.** Saved tasks never print again, so their lines would have to be kept in the save and fed to the next filter. But the node can't know which lines the first one had passed on:
`grep -v` that has dropped ten lines and `sort` that holds them have both read all, written nothing, and sleep. The test's filter, `cat >/dev/null`, is even both. Feeding all lines again would double the whole log behind `tee` at each restart, and in its file too.
Holding saves back until the filter has ended would leave a run behind `sort` with none. So the manual says to filter the command's output.

What can be had is that the loss is never silent. A node 0 that goes on from a save, and finds a pipe in place of its own output, says in the run's log that lines may be missing.
A filter that outlives a killed program loses nothing: it sees the end of its input, and the wrapper waits for it. `test_a_restart_behind_a_filter_says_that_lines_may_be_missing` has both cases.

## Withdrawn lines

A line that a damaged input had made wrong stayed in the log, like a right one.

| option | outcome |
| --- | --- |
| Hold lines until a save vouches for them | Not built. They would be up to ten minutes late |
| Delete the lines since the save, and forget that they were shown | Not built. `logs --follow` counts lines, and every lost machine would double right ones for it |
| **Mark them, and take the mark off when sound work prints the same text** | Chosen |

The log notes where node 0 sealed each save. Lines before that stand, since saved tasks never print again.

That alone left a wrong line unmarked, if another machine's copy rotted after its own seal, and node 0 printed from that before it sealed.

| option | outcome |
| --- | --- |
| Have all machines check again once node 0 has sealed | Not built. Each save would read every input twice, and commit later |
| Let only the lines from before the save was announced stand | Safe, since every check comes later. But the task that runs at the cut is saved, so nearly every lost machine would mark a right line for good |
| **Let those stand, and the lines of the save's own tasks** | Chosen |

All that a save holds was computed before each machine's check. Node 0 says up to which task its cut has no gap, and the seal lists the other lines since the announcement.
A right line keeps the mark only if its task is saved beyond such a gap, or nobody knows its task. `test_a_line_is_withdrawn_if_a_copy_rots_between_two_machines_parts_of_a_save` forces that order.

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
