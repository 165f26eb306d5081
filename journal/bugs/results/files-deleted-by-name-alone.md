# The results folder deleted files by their names alone

Found by models testing the command and the known issues. A user's file was deleted because a stale `.ledgerline-files` had its name, or
overwritten by a result, even when it was the run's input. Any command deleted `ledgerline-partial/`. A kill between two renames cost the earlier
report, which was then taken for a failed run's.

**Cause.** Nothing asked whether the file under a name was one that a run had written.

**Fix.** An earlier result is deleted only if it has the checksum in its report. Anything else goes back to its place, or to
`ledgerline-replaced/` if a result needs the name. A list with no report is dropped, and only a report that reads as failed is removed. A hidden
mark names the command whose files are in `ledgerline-partial/`, and only that command deletes them.

**Tests.** crates/cli/tests/deletion.rs: `a_users_file_*`, `ready_exports_outlast_other_commands_...`, `a_kill_while_results_are_set_aside_...`.

**Cost.** A complete run reads the earlier results once. Comparing lengths would be free, but a raster that is edited in place keeps its length.
Results of 0.1.0 have no checksums, and still go by their list. After a kill, another command's `ledgerline-partial/` is still under that name.
