# Ledgerline's own mark refused a resume

Superseded: the watch that this page mended has been replaced, with its tests, by [one that hears every file](../../hearing-what-a-program-opens.md).

Found by a model testing the core, in unreleased code. Two commands with early exports were interrupted in one results folder. The second could not resume, since `.ledgerline-partial-of` "has changed".

**Cause.** The launcher reads and rewrites that mark while it still watches the program's surroundings, and the watch left out only Ledgerline's folders.

**Fix.** It also leaves out files whose names begin with `.ledgerline-`. The test is `ledgerlines_own_marks_stop_no_resume`.
