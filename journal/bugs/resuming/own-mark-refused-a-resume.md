# Ledgerline's own mark refused a resume

Found by a model testing the core, in unreleased code. Two commands with early exports were interrupted in one results folder. The second could not resume, since `.ledgerline-partial-of` "has changed".

**Cause.** The launcher reads and rewrites that mark while it still watches the program's surroundings, and the watch left out only Ledgerline's folders.

**Fix.** It also leaves out files whose names begin with `.ledgerline-`. The test is `ledgerlines_own_marks_stop_no_resume`.
