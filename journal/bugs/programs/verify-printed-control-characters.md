# `verify` printed another user's control characters

Found by a model testing the guards. A fetched run's argument cleared the terminal.

**Cause.** Differences quote the report, and the command's last error was printed as it was.

**Fix.** Every command's last error is made printable, in one place.

**Cost.** None.

**Test:** `test_verify_prints_no_control_character_of_a_runs`.
