# `verify` writes nothing, and inputs are the same everywhere

## `verify`

**The problem.** A verified program writes its own files again. `verify` [put old ones back](bug-verify-put-back-another-runs-file.md), by their times, and so could overwrite another run's new file. Overlays covered only the output folders,
so a rename into one failed, and the program was run again on the real folder.

**The rule.** The overlay covers the whole working folder, and the folders of outputs elsewhere. Nothing is ever put back. Where no overlay can be had, the program is not run, unless the user gives `--in-place`.
Running in place by default would need no option, but would empty the run's own logs.

The scratch folder is mounted back on top, so `TMPDIR` may lie inside. A folder with a mount in it gets no overlay, since that would hide the mount. Floods and task lists write nothing else, and need none.
A program that renames a file from `TMPDIR` into its working folder fails, as it does wherever those are two file systems. What it writes to an undeclared faraway path is still written.

## Inputs in memory

On a tmpfs a write through a mapping moves no time, so it can be undone unseen.

| option | outcome |
| --- | --- |
| [A private copy](bug-a-mapped-input-in-memory.md) in a mount namespace | 90 lines, and it missed later mappings, folders and `--shared` |
| A read lease, held for the run | A prototype saw old mappings and later writers. But it takes a descriptor for each file, and blocks a writer for 45 s unless a thread lets go |
| **A lease for an instant at each check, and a watch that ends when a writer closes the file** | Chosen. A writer is either still there or has closed. Any of the user's processes can check both |

A file that is open for writing as the run starts is now refused, even if it is idle. So is another user's, on which the kernel grants no lease. Beyond the system's limit on watches, a writer that has come and gone shows only by the hash.

## `submit` against `run`

Shipped copies had the time of their copying, so a script that takes the newest forecast got 5 mm for 80, with exit code 0. The package now has the times of files and folders. They are no part of a run's identity, so staging the same inputs again stops no resume.

A raster's world file stayed behind too. Shipping every file with the same stem would need no list, but would take pictures and results along. So there is a list of endings.
They are inputs only under `submit`: GDAL writes an `.aux.xml` beside a raster that it reads, which would fail a `run` that had pinned it.
