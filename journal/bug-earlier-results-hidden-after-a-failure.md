# After a failure, a program's input was not where it was looked for

Found by a model testing the clients. A failed run moves the earlier results to `ledgerline-previous/`. The next command then saw no file behind
an argument, so the file was read unpinned and deleted as a result that nobody reads. A script that ran alone looked for its last result above its
flow, found none, started cold and replaced it.

**Cause.** The files came back only when the run began, which is after both looks.

**Fix.** `Folder::put_back` restores them before a user's command is examined, and undoes that if it is refused. A program that fails alone
leaves them in place, beside a failed report and with no `tiles.jsonl`, since nothing can put them back before its next start.

**Tests.** crates/cli/tests/deletion.rs: `an_earlier_result_is_an_input_also_after_a_failure`, `a_program_that_fails_alone_...`.

**What was not chosen.** Leaving them in place after every failure would let old maps pass for a failed command's. So a script that is run alone
just after a failure under `ledgerline run` still finds nothing above its flow. For the same reason the files of a user's program that is killed
outright stay in place: it may open any of them at any time, and after a power cut no process is left to move them.
