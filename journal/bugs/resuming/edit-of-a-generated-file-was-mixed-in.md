# An edit of a file that the program had made was mixed in

Superseded: the watch that this page mended has been replaced, with its tests, by [one that hears every file](../../hearing-what-a-program-opens.md).

Found by a model testing the command. `prog rate.txt` reads that file, or works a rate out and writes it there if it is missing. So its first command never reads the file, and every later one does.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Stopped, with the file edited, it went on from its saves and mixed the two rates | Only files that the program had also read were noted as the command ended | All that it has made are | `a_file_that_the_program_has_only_written_counts_as_it_was_left` |
| The edited file was in no report, for later builds too, and `verify` passed with another | An argument that a stopped run had made and never read was no input, whatever it held | It must be as that run left it | `a_plain_argument_that_the_program_made_is_an_input_once_it_is_edited` |
| A run that was started with `--fresh` and stopped began from zero | It left the file out by the notes that it then deleted, so the next command took the file for an input | Each command notes the arguments that it leaves out | `a_fresh_start_goes_on_although_the_run_before_made_its_argument` |

Each test failed before.

**Wrong guess.** Counting only files that the program looked for before it made them would spare its logs. But a program may look for one file, or a folder, and then make or read others.

**Cost.** A resume needs `--resume` if a log that the program made has been edited since, or rewritten by another run. If it is a plain argument, it is otherwise taken for an input.

**A log that is opened for update.** The same model found that such a plain argument became an input after a kill, so that even `--resume` started from zero, and then failed. `--resume` now leaves out any argument that the
stopped run has made. The test is `a_log_that_a_plain_argument_names_and_that_is_read_stops_no_resume_that_insists`. Without that option it stays a known issue: leaving the file out unasked was tried
[before](resume-missed-what-it-could-have-heard.md), and let an edit of it through.

**What is left.** After a kill nothing says how the file was left. That is [the known issue](resume-missed-what-it-could-have-heard.md#what-stays) of the program's own files.
