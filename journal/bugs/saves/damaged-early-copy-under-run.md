# Under `run`, a damaged copy of an early export was never mended

A known issue, shown by a model. The damaged copy stayed, the next copy was made from it, and the run failed at its end.

**Cause.** Mending asked only whether a file existed.

**Fix.** Each round of mending reads every copy through, and replaces those that fail from one that passes. Nothing is deleted first.

**Test.** `a_damaged_copy_is_mended_and_never_copied` in crates/local/src/early.rs.

**Cost.** One thread rereads all early exports, at most once for each save. A run with many exports keeps that thread and its disk busy.
