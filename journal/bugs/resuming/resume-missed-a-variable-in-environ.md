# A resume missed a variable that was read through `environ`

Superseded: the watch that this page mended has been replaced, with its tests, by [one that hears every file](../../hearing-what-a-program-opens.md).

Found by a model that tried [an earlier fix](same-command-did-not-go-on.md). A C program walks `environ` for `TEMP`. Stopped with `TEMP=1` and repeated with `TEMP=2`, it went on from its saves and gave 296 for 300, with exit code 0.

**Cause.** A name that shells also set counted only if the program asked `getenv` for it. 0.4.0 compared every name that an executable holds, and so refused any resume from another terminal.

**Fix.** Such a name also counts if the user's own executable has it in its code or data, and no capital, digit, underscore or space follows. That leaves out the symbols, and the library's `TMPDIR` and `NOTEMPTY`.
Executables of the system and of conda, and Python itself, are not searched: `bash` names `SHLVL` and `SSH_CLIENT` for itself.

**Tests.** Both cases of `test_a_sessions_variable_that_is_read_through_environ_is_compared` failed before. `a_new_shell_stops_no_resume_of_an_executable` holds the other side.

**Wrong guesses.** An import of `environ` shows nothing: every Rust executable has one, and `main`'s third argument needs none. Demanding a zero or `=` after the name misses a comparison that the compiler has inlined. Demanding
that the name begins a word misses one that the linker has merged into the end of `AIR_TEMP`.

**Cost.** An executable with a string such as `MAIN_WINDOW` needs `--resume` if `WINDOW` differs. Of 93 large executables and libraries of Debian, 14 would for `WINDOW`, 8 for `STY` and 24 for `TEMP`.

**What is left.** Rust and Fortran pack strings end to end, so `TEMP` before `RAIN` looks like the start of `TEMPERATURE`, which must not count. Such a program is missed if it searches the whole environment and never calls
`getenv`, and so is one that is not searched. `--env TEMP` covers both. The test is `test_known_issue_a_sessions_variable_whose_name_runs_into_another_is_compared`.
