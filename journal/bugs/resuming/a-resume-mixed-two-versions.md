# A resume mixed two versions of a file

Superseded by [hearing-what-a-program-opens](../../hearing-what-a-program-opens.md).

Found by a model testing the README's limits. A job script always gave `--resume`, as the manual suggests. After an edit of `rain.txt` the total was 541, for 600, with exit code 0.

**Cause.** [0.6.0 had stopped looking](../../resuming-is-stated.md) at what a program reads, and took the option for the user's word. A word that is always given says nothing.

**The options.** These were weighed by reading, and only the last was built.

| option | against it |
| --- | --- |
| The preloaded library again | It bred more bugs than it closed |
| Sizes and times of all files in the folder | Refuses after any edit of a note or a job script, or another job's output. Takes "edit, then Ctrl-C" for the run's own writing |
| Access times | `relatime` moves them once a day |
| seccomp's notifications | Exact, but the filter shuts out `sudo` helpers, and each `open` waits for the launcher |
| One inotify watch, and Python's audit hook | chosen |

**Fix.** The order of a file's events decides what it is, in one function: read first is an input, written first is an output. [The crate's README](../../../crates/local/README.md) has the rule.
Nothing is loaded into a compiled program, so no profiler or static link can switch it off. A refusal names the file, and `--output` vouches for just that one.
Notes are stored with saves and not as they come, or else correcting the file that failed the run would cost all the work before it.

**Wrong turns.** The launcher's own hashing looks like a read. I first skipped that event only in the next batch, but a node that is being started holds a copy of the descriptor, and so can delay it.
At first any reading made an input, which refused a program that looks at its old output as it replaces it. A write within a second now undoes that, at the price of missing a program that updates its own input.

A model that tested the fix found four more. A file that Fortran had opened for update and closed became an output if the user then overwrote it. Any folder named `*-packages` passed for Python's own.
A user's file in `--out` was passed over. And a log with unflushed rows passed for an input. All are mended, with tests. A script that searches `os.environ.items()` is still unseen, since that looks like any copy for a child.

**What is left.** inotify can't say who opened a file, nor that one was looked for in vain, and it sees only the watched folders. Both kinds of error are among the known issues. The hook's cost was not measured.

**Tests.** Seven in `declared.rs`, from `a_resume_is_refused_if_an_undeclared_file_has_changed_since_it_was_read` on, and `test_undeclared.py`. They bring back the kinds of case that went with 0.5.0's `undeclared.rs` and `test_refused_resumes.py`.
Those of `preloaded.rs` were about the library itself. Tests of the later checks, on values, packages and lists, now vouch for their edited file so that they still reach those checks.
