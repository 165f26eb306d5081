# A file that arrived during a run was never noted

Superseded: the watch that this page mended has been replaced, with its tests, by [one that hears every file](../../hearing-what-a-program-opens.md).

Found by a model testing the command. Later days' rain was written into the working folder as the run began, was read, and was revised before the resume. The result mixed both, with exit code 0.

**Cause.** The watch can't tell who writes, and took the file for the program's log. The preloaded library knew better, but left watched files to the watch.

**Fix.** It notes their reads too, and those count for a file that the watch calls an output and the program never wrote. They have no hash: the watch would take the hashing for a read, and a Fortran log would become an input.

**Test.** `a_file_that_somebody_else_writes_during_the_run_counts_once_the_program_reads_it`, which failed before.

**A second find** was new since 0.4.0. Files in any folder named like `ledgerline-partial` or `ledgerline-previous` were left out, also another run's. Now only those of the run's own `--out` are.
`a_file_counts_among_another_runs_partial_or_earlier_results` failed before.
