# A stopped run dropped its program's unfinished line

**Found by** a model testing [the fix for torn lines](a-killed-node-tore-its-line.md), which caused it. A program printed its progress with `\r` and then failed on another node. None of that progress was shown.

**Cause.** A killed node's unfinished line is left to its successor. The nodes of a run that has ended are killed too, and have none.

**Fix.** A host that dismisses a run tells its nodes so, and those pass on what they had left. A resume then shows the line again, whole.

**Test.** `a_run_that_is_stopped_shows_the_line_that_its_program_had_begun`, which failed before.
