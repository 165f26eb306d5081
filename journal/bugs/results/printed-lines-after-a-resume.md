# Printed lines repeated or went missing after a resume

Found by a model testing what the cluster records. Neither changed a result. A restarted node 0 prints its walk's lines again but skips those of
saved kernels, so `Once` matches lines by their text.

## Old lines came again

The leader filled `Once` from the run's log, which has only the last 256 KiB. After step 2,502 of a resumed script came steps 0 to 979.

The log now keeps a 64-bit fingerprint of each of the first 65,536 printed lines that it drops. That is at most 576 KiB, and goes when the run is complete.
A count and a running hash would have had no bound. But lines would have had to be held back until the hash could be checked, and one timestamp or one
kernel's line would have spoilt it.

## Kernels' equal lines were dropped

The lines of later tasks passed for those of the saved ones: about half of 300 warnings were shown.

A node that has restored tasks now writes a mark into its output before it runs another, and the host takes it out. What comes before the mark is the
walk's, and is matched as before. A line that first comes after it, and has been shown more than once, is matched only with those that were shown after the save.

| instead | why not |
| --- | --- |
| a report to the host | It travels apart from the output, and can overtake it or fall behind |
| a mark where the walk passes the saved position | Workers run unsaved tasks before that |
| a mark wherever standard output leads | It would end up in the file of a wrapper's `tee`. The node compares the pipe's inode first |

A new leader had the same fault with a process that lives on, since a machine keeps fewer lines than the log. Such a process now counts as past its mark.

## Full disks

While most voters' disks were full, a run got 1 KiB of output a second, to spare the registry's reserve of at least 4 MiB. Now the runs share 256 KiB first.

## What stays

[The mark's own faults](faults-of-the-restart-mark.md) has the cases that are left, and why no rule can cover them.

**Tests.** `a_long_log_stays_in_order_through_a_resume`, `equal_lines_of_kernels_are_all_shown_after_a_resume` and
`logs_has_every_line_that_was_printed_on_full_disks` were expected failures. `a_restarted_nodes_mark_reaches_neither_the_logs_nor_a_wrappers_file` is new.
