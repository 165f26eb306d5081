# A failed member gave exit code 0 in two places

Found by two models, one following up the journal's admissions and one testing upkeep. `wait` exited with 1, but `ps --json` had 0, and salvage exited with 0 and said nothing.

**Cause.** Both went by the outcome, which is `complete`, and not by its error.

**Fix.** Both now give 1, and salvage prints the error.

**Tests.** `so_do_the_commands_that_wait_for_it_or_fetch_it`.
