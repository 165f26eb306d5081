# Printed lines were doubled or lost

*Superseded in part by [lines-without-guesses](../../lines-without-guesses.md), which deals with what this page leaves open.*

Found by a model reviewing the design, and shown by models testing the README's limits. The checker's long runs met a doubled line now and then.

| how it showed | cause |
| --- | --- |
| A kernel's second equal warning vanished after a save and a restart | Lines were matched by text. It passed for the first |
| 600 tasks showed more than 600 lines after a slow save | Lines between the cut and the commit counted as saved, and were redone |
| With no fault, audited tasks' lines came twice | The audit's second run printed too |
| Saved tasks' last lines died with the leader and node 0 | Saves were committed at once, and output once a second |
| `logs` lacked a last line with no line end | It was passed on at node 0's death, after the run had ended |

## The fix

A line is now known by its task, its text, and its count in that task. The registry keeps those with the lines, in one commit. So nothing depends on which tasks were saved, or on
which process is heard first, and understudies need no rule. An audit's or a trial's rerun prints nothing.

[An earlier page](faults-of-the-restart-mark.md) says that no rule can be exact, since a pipe doesn't say which thread wrote. The node can.

| way to learn the task | outcome |
| --- | --- |
| A mark before and after each task | Not built. Two system calls for each task of a microsecond, and no answer while several run |
| A descriptor table for each worker | Not built. Workers also serve the sockets |
| A print call of our own | Existing programs would stay wrong |
| **A weak `write`, a stand-in for C's `stdout` during kernels, and a hook on Python's** | Chosen. A task that prints nothing makes no system call. A program's own `write` wins, and a preloaded one is still called |

The text is part of the identity on purpose. With numbers alone, a walk that prints by the clock would lose its last lines, and a line that rot had made wrong would hide the right one.
The price is that a line with a time in it shows again.

The first plan committed the lines just before each save's record. That left a gap: a new leader adopts a save that is whole on the disks, though nobody committed it. So node 0's
*seal* waits for the commit instead. That costs a printing program one commit for each save.

## What stays

- Output that goes round the hooks counts as the walk's, and so is matched by text: a child process, a kernel's own thread, `cout`, Fortran beside the shared library, a wrapper's pipe.
  For equal lines of all but the last, the old mark did better after a save.
- A line that rot made wrong stays. It has been shown, and when its machine dies nothing knows that it was wrong.
- A save's lines are not in the outside store.

**Tests:** `test_printed.py` in six kinds of program, `saved_tasks_lines_outlive_their_node_and_the_leader`, `a_last_line_without_an_end_is_logged`, and those in `once.rs`. Three of the four
expected failures that had been deleted are back there, and pass. The fourth, on rot, is back as a known issue.

## What the fix broke

A model testing it found three faults of the stand-in. A kernel that led its output into a file, to parse it, got nothing in an audit. Now a rerun is quiet only where the output led at its start.
The other two are a known issue: the stand-in is another pointer than `stdout`, and takes no wide characters. Marks around each task would need no stand-in, but would fill the pipe of a paused agent.
