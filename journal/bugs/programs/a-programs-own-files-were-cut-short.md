# A program's own files were cut short on nodes

Found by a model testing the APIs. A Fortran program that never closed its unit kept 853 of 1,000 lines, with exit code 0. The same held for a C program's exit handlers. In Python it held for any file
that was open at the end of the flow, even in `with open(...) as log, ll.Flow()`.

**Cause.** A node serves the others after it has delivered, until it is killed. It delivered from the first exit handler to run, or in Python from the end of the block. Nothing after that ever ran.

**Fix.** A node delivers last. In C, Fortran and Rust, a destructor registers the handler, so the C library runs it after all others. A script unwinds as it does sequentially. Its exit handlers
run, its variables are dropped, and its open files are closed. A last write that fails now fails the run.

| instead, for Python | why not |
| --- | --- |
| Deliver after the interpreter has ended | Another node may still ask for a first value that Python makes |
| Fork, and let the child end as usual | The child lacks the libraries' threads, and may wait for them for ever |
| Only flush | A gzip file or a zip archive needs its ending |

Rust's `Flow::close` still does not return on a node, as its text says. `ledgerline::main` does. A library's dataset that is never closed, and that a class or a kernel holds, is not finished either.

**Tests:** `test_own_files.py`.

## What the first fix broke

A model testing it found that a `SystemExit` is no harmless way to end a script.

| how it showed | fix |
| --- | --- |
| A node hung on a thread or a process that the lines after the flow would have stopped | It waits for neither |
| `except: remove(output); raise` deleted a good run's file | Inside such a `try` nothing is raised, and the node closes its files where it stands. Its `finally` then doesn't run |
| `with database, ll.Flow()` rolled back | The other blocks of that function end well first. A trace stops the script at the next line |

[One rule](../../how-a-script-ends.md) has since replaced these three. The fix also [failed a run whose exit handler calls `_exit`](a-sudden-exit-failed-the-run.md).
