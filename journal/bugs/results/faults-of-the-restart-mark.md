# The restart's mark doubled a script's lines, and could be shown

Partly superseded by [lines without guesses](../../lines-without-guesses.md).

Found by a model testing [the fix for kernels' equal lines](printed-lines-after-a-resume.md), which caused both. 0.4.0 had neither.

| how it showed | cause | fix |
| --- | --- | --- |
| A script that began to print one text after the save showed it 149 times for 99 | All earlier showings of a text that first came after the mark were taken for saved kernels' | Only those from before the save are. The registry's log keeps that place for the next leader |
| A C program's rulers all came again, and one line was torn | Its buffer held the walk's lines until after the mark | A node makes C's standard output line-buffered |
| The mark's NUL bytes were shown, and 64 KiB twice | It lay across the cut in a long line | A piece is passed on only when a whole mark would fit behind it |

The first attempt took every save for a new place. One that commits while node 0 still walks to its first task then doubled the same 50 lines. Now only a save with other tasks of node 0 counts.
The lines of tasks that are done again no longer show twice.

**Tests:** `each_task_has_one_line_whichever_were_saved_or_done_again` and its neighbours in `once.rs`, `a_restarted_nodes_mark_is_not_shown_after_a_long_unfinished_line`, and
`test_each_line_is_shown_once_and_whole_although_node_0_is_killed`. **Cost:** one `write` for each line of a C program, and a count for each text since the last save.

## No rule is exact

Take two runs, in which the host hears `warning`, a save, a kill, the mark, and `warning`. In the first, a saved kernel printed it and a later one prints it again. In the second, the walk was ahead of its tasks and printed it once.
The host has the same bytes at the same times, and must show two lines for one run and one for the other. A pipe doesn't say which thread wrote, and kernels print while the walk does.

| simpler rule | what it breaks |
| --- | --- |
| count each text, with no mark, as 0.4.0 did | About half of 300 equal warnings are lost |
| show all that follows the mark | Each restart repeats all of a script's lines since the save |
| forget all lines from before the save at the mark | The same, for the stretch by which the walk was ahead |
| drop a line only while the output repeats in order | Equal warnings are still lost, and one saved kernel's line spoils the rest |
| the same, passing over lines that don't come again | A redone kernel's early line passes over the walk's, which then all repeat |

These were worked through on paper, but for the first. So in doubt a text that was shown once counts as the walk's, and so does one that the walk has printed. Behind a wrapper's pipe there is no mark, since
it ended up in the file of a `tee`. A line that is dropped always equals one that was shown.

Two bounds stay too. To know of any line whether it was shown takes room for each, and every voter keeps the registry in memory. And output on full disks can only come out of the reserve that `cancel` and `rm` need.
