# `verify` hung on a named pipe

Found by a model testing users' programs. A program that logs to a pipe in its working folder never ended.

**Cause.** An overlay has a pipe of its own under that name, with no reader.

**Fix.** The real pipe is mounted there when the program opens it. At first it stayed there, and a model testing the fix found that the program could then no longer remove or rename it. So it is taken away before such a call.

**Cost.** The pipe's reader gets the program's lines again, as it did outside the overlays.

**Test:** `test_verify_reaches_the_reader_of_a_named_pipe` and `test_verify_lets_a_program_clear_away_a_named_pipe_that_it_has_opened`.
