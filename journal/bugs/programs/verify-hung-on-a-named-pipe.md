# `verify` hung on a named pipe

Found by a model testing users' programs. A program that logs to a pipe in its working folder never ended.

**Cause.** An overlay has a pipe of its own under that name, with no reader.

**Fix.** The real pipe is mounted there when the program opens it.

**Cost.** The pipe's reader gets the program's lines again, as it did outside the overlays.

**Test:** `test_verify_reaches_the_reader_of_a_named_pipe`.
