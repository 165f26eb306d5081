# The same command did not go on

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

**Open: the rule for a session's variables misses `environ`.** A C program that walks `environ` for `TEMP` never asks for it by name. Stopped with `TEMP=1` and repeated with `TEMP=2`, it went on from its saves and gave 296 and 297 for 300, with exit 0. Comparing every such name that an executable holds would bring back the refusals above. No other fix was tried. The test is `test_known_issue_a_sessions_variable_that_is_read_through_environ_is_compared`.
