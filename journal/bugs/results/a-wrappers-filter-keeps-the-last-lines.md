# A wrapper's filter keeps the last lines

*Superseded in part by [lines-without-guesses](../../lines-without-guesses.md), which deals with what this page leaves open.*

**Open.** Found by a model whose run of the tests failed at a load of 270: the start of a line stood in the log twice. A `tee` behind the program had got no core before the run ended, so the wrapper's own unfinished line was taken for complete.
With `program | sort`, no line is ever shown.

**Cause.** A node serves its tiles until the run is complete, and is then killed with its wrapper and all that this has started. Its lines are read up to its last report, but only from the pipe that the host holds.

**Why it is not fixed.** We built neither of these.

| option | against it |
| --- | --- |
| End the program alone, and let the wrapper finish | The wrapper's later steps would run on every node, before any results exist |
| Close the program's output, and wait for the filter | The shell keeps the host's pipe open, so nothing tells when the filter is done |

**Tests.** `known_issue_lines_that_are_still_in_a_wrappers_filter_at_the_end_are_shown`. The test that failed, `a_restarted_nodes_mark_reaches_neither_the_logs_nor_a_wrappers_file`, is about something else.
It now waits until `tee` has passed a line on, and asserts the same.
