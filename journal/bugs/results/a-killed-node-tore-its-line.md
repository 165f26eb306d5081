# A killed node's unfinished line was shown twice

Partly superseded by [lines without guesses](../../lines-without-guesses.md).

**Found by** two tests that each failed once on a busy machine.

**The first** saw `begun:` alone, and then in its whole line. A resume had found a later save on the disks, and had replaced a node that had just printed that word. The host passed on whatever a dead process had left
without a newline. Now the rest of a killed node that has not delivered goes only to its own log, since its successor prints the whole line. The test is
`test_a_line_that_a_killed_node_left_unfinished_is_shown_once_and_whole`, which gave `solving... solving... done`.

**The second,** `test_each_line_is_shown_once_and_whole_although_node_0_is_killed`, had three saves where it expects one. Its output was not kept, so this is from the code. Lines count as [following a save](faults-of-the-restart-mark.md) from
its commit, and not from its cut. Equal lines that begin between the two pass for those of saved kernels, and are shown again.

| option | outcome |
| --- | --- |
| Count from the save's announcement | Dropped on paper. Lines of kernels that run between that and the cut would hide later ones, and a lost line is worse than a repeat |
| A mark in the output at each cut | Dropped on paper. Kernels print on other threads while the cut is taken, so it has no exact place either |

So that stays, as `known_issue_equal_lines_that_began_while_a_save_was_written_are_shown_once`. The test now waits until no save is under way before those lines, and asserts the same output as before.
