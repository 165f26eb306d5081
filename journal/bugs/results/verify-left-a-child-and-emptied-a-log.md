# `verify` left a child, emptied a log and passed a new input

Partly superseded: [`verify` now throws away all that a program writes](../../checks-that-write-nothing.md), and puts nothing back.

Found by models testing upkeep and the clients. The sequential run computed on after `verify` was killed. The program, run again, emptied its own log. A file that the run had not found was "verified".

**Cause.** The child had no supervisor, and ran on the user's own paths. An argument's file that was no input of the run was taken for an output.

**Fix.** `verify` and `plan` start the program as `run` does. Files of `--output` are copied first and put back after, though not if `verify` is killed outright. Folders may be huge, and are not copied.
The report lists the outputs that arguments name, and any other new file is `not checked`.

**Tests.** `children_end_with_a_killed_verify_or_plan`, `verify_leaves_an_output_file_as_the_run_wrote_it` and `verify_passes_no_input_that_the_run_did_not_have`.
