# A reader's empty journal hid a commit

Found by a model testing the watch. A kernel read a SQLite database in WAL mode, which was closed when the run began. The run was stopped, another program committed and stayed open,
and the resume completed with 277,023 where 300 or 300,000 was right. 0.7.0 did the same.

**Cause.** Even a reader makes the `-wal` file. So the watch took that for the program's own, which may hold anything. The commit had not yet reached the database's own file.

**Fix.** An empty or missing journal beside an input is noted as absent, whoever makes or removes it. A resume is refused once it has contents.

**Cost.** A program that commits to an old database, and is killed before that reaches the main file, now needs `--output` to resume. It did already once the main file had changed.

**Test:** `test_a_commit_counts_in_a_log_that_the_programs_reading_has_made`. Its two read-only cases failed before the fix.
