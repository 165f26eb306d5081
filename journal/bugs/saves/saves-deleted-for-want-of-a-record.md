# A run's saves were deleted for want of a record, or by another command

Found by models testing the engine and the known issues. With a damaged record, a command that was stopped while its nodes started deleted
every node's folder. And any complete run in the same `--out` deleted all other commands' saves, as did the third command that was begun there.

**Cause.** `Saves::exist` took a readable record with no save for proof that there was none, but a new coordinator stores just such a record
before it searches the disks. `State::begin` and `State::close` tidied other runs away on purpose.

**Fix.** Saves exist while any manifest is on their disks, or a folder can't be listed. Only the run's own completion or `--fresh` deletes them.
Each command says how many others have saves there, and which folder to delete.

**Tests.** crates/cli/tests/deletion.rs: `saves_outlast_a_damaged_record_...` and `saves_outlast_other_commands_...`. The test that only two
commands' saves are kept asserted the loss, and is gone.

**Cost.** Someone who edits, runs and interrupts again and again fills `.ledgerline-state`. Refusing a second command would bound that, but would
make every edit of a script need `--fresh`, and a habit of `--fresh` loses more.
