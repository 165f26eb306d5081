# A complete run could never be fetched

Found by a model testing the command. With two exports into one range of a file, a cluster said complete and `submit --wait` exited with 0, but
every fetch failed and left no report.

**Cause.** Only whoever put the files together looked for overlaps.

**Fix.** Node 0 notes every export's rows, and checks them when the list ends (`ranges.rs`), so the run fails as for any mistake of its program.
It merges the exports' rows through a heap, so its memory grows with the exports and not with their rows.

**Test.** `rows_may_interleave_or_repeat_but_not_overlap` in crates/ledgerline/src/ranges.rs.

**Cost.** Node 0 visits every exported row once. Two different tiles in one range are refused even if their bytes happen to be equal.

**Early exports.** The first fix missed overlaps within one `export_now`. Node 0 checks those when the call ends, and then forgets their rows.
A tile's version counts too, since a task may run between two exports of it. So one tile at two versions in one range is refused even if its bytes
are equal. `exports_that_overlap_in_one_call_fail_the_run` in crates/ledgerline/tests/export_now.rs failed before this.
