# After a failure, a program's input was not where it was looked for

Found by a model testing the clients. A failed run moves the earlier results to `ledgerline-previous/`. The next command then saw no file behind
an argument, so the file was read unpinned and deleted as a result that nobody reads. A script that ran alone looked for its last result above its
flow, found none, started cold and replaced it.

**Cause.** The files came back only when the run began, which is after both looks.

**Fix.** `Folder::put_back` restores them before a user's command is examined, and undoes that if it is refused. A program that fails alone
leaves them in place, beside a failed report and with no `tiles.jsonl`, since nothing can put them back before its next start.

**Tests.** crates/cli/tests/deletion.rs: `an_earlier_result_is_an_input_also_after_a_failure`, `a_program_that_fails_alone_...`.

**Later.** The usual case of what remained is one script that starts from its own last result, fails under `run`, and is then run alone to find out why. The launcher now hears what a
program reads, so those files stay in place after a failure, as declared inputs do. The test is `an_earlier_result_that_a_failed_program_has_read_stays_for_its_next_start`.

**Why two known issues stay.** They ask for opposite things of one folder. A script that runs alone may open any earlier result before any of Ledgerline's code has run, so it needs them all
in place. A failed or killed command must leave none in place. Only for a file that is known to be an input is the choice clear. These were weighed and not built:

| option | against it |
| --- | --- |
| A process that outlives `run`, and sets the files aside | It doesn't outlive a power cut. A script run alone after a kill would then start cold with exit code 0, which is worse than old files beside no `tiles.jsonl` |
| Links through the launcher's `/proc` entry, which die with it | The same, and a program in a container could not follow them even during the run |
| Refuse a program that runs alone once, and put the files back | It refuses every script that is being debugged after a failure, though few read their results |

Each known issue's own fix was then built. It made that test pass, and broke the other side:

| tried | broke |
| --- | --- |
| Set a program's earlier files aside at its start, so that a kill leaves none | A program that opens its last result by name found none: `an_earlier_result_that_was_read_stops_no_resume`, and one more test |
| Leave them all in place after a failure | They passed for the failed run's: `failed_and_killed_runs_set_the_earlier_results_aside_until_one_is_complete`, and three more |
