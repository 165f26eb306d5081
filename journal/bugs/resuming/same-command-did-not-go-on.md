# The same command did not go on

Superseded: the watch that this page mended has been replaced, with its tests, by [one that hears every file](../../hearing-what-a-program-opens.md).

Four ways, found by a model testing the command. 0.4.0 has them all, and each test failed before.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With `--log run.log`, the saves were called another command's | The log was a word at first, and a file, so an input, the second time | An argument that a stopped run of the same words has made is no input | `a_log_that_a_plain_argument_names_stops_no_resume` |
| No executable resumed if `WINDOW`, `PS1` or `TMP` differed | The library's symbols hold those names | A session's variable must also be asked for. Dropping those outright would miss a model's own `WINDOW`, and searching only the loaded part missed a script that is appended to its interpreter | `a_sessions_variable_counts_for_an_executable_only_if_it_asks_for_it` |
| Resuming another run in the same working folder refused this one | The watch saw that launcher read its `report.json` | Reports and tiles are left to the preloaded library, which knows who reads | `another_runs_report_counts_only_if_the_program_reads_it` |
| After a kill while a complete run deleted its saves, each repeat stalled | Half a save with no record looks like a lost record | The disks are renamed before anything is deleted | `saves_that_were_half_deleted_stall_no_run` |

At first such a file was pinned like `--log=run.log`. A model that tried the fix found that an SQLite log or a GeoTIFF then failed the resume, since those are read before they are written. It now has no pin, and
one that the program has read must be as the command left it. `a_database_that_a_plain_argument_names_stops_no_resume_if_it_is_as_it_was_left` failed before. A second resume still needs `--resume`, as under 0.4.0 for any
file in the working folder that is read and then written.

A kill before the first record was stored also left empty disks that passed for saves, and stayed for good. That made `failed_and_killed_runs_set_the_earlier_results_aside_until_one_is_complete` fail once.
Without a record, disks now count only if a node has a folder there.

After a complete run, `--log run.log` still names an input, and the next run fails as it writes there. Nothing of the last run's notes is left by then.

The rule for a session's variables at first [missed `environ`](resume-missed-a-variable-in-environ.md).

## A file that arrived, rewritten with the same bytes

The watch takes a file that is written before it is read for an output, and follows it no further, so only its times were noted. Hashing it when the program opens it would not do: it may be changed
during the run, read by a later node, and changed back. So it is hashed when the command ends, if its times are still those of the program's first read. After a kill nobody does that, and the refusal stays.
`test_a_file_that_arrived_can_be_rewritten_with_the_same_bytes` failed before, and `a_file_that_arrived_counts_by_its_bytes_only_if_it_was_left_alone_during_the_run` holds the other side.

## Open: a database of the program's own

In its second command the program finds its SQLite log, opens it for update and reads it, and then the file changes. No event says who wrote. A Fortran program that opens its own file of defaults, which the user edits
during that command, gives the same notes. Passing over a change of a file that the run had made and that is as it was left was tried. It closed the case, and let that edit through:
`a_file_of_the_programs_own_counts_if_it_is_edited_during_a_later_command` failed. So the refusal stays.
