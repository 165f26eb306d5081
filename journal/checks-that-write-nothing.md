# `verify` writes nothing, and inputs are the same everywhere

## `verify`

**The problem.** A verified program writes its own files again. `verify` [put old ones back](bugs/results/verify-put-back-another-runs-file.md), by their times, and so could overwrite another run's new file. Overlays covered only the output folders,
so a rename into one failed, and the program was run again on the real folder.

**The rule.** The program gets a mount namespace in which everything is read-only, and overlays take its changes. Nothing is ever put back. Where no overlay can be had, the program is not run, unless the user gives `--in-place`.
Running in place by default would need no option, but would empty the run's own logs.

At first only the working folder and the outputs had overlays, and all else was real. So a program still wrote to a faraway path, also through a link.

| for the other folders | outcome |
| --- | --- |
| Read-only | Not built. A correct program with a faraway log or cache would fail |
| An overlay on every mount, from the start | Not built. It would touch each hung or automatic mount of the machine. And a user's overlay can't copy up another's folder, so it must begin below the last of those, which only the path shows |
| **An overlay when the program is heard to write to a folder, or to enter it** | Chosen. The supervisor has the watch's listener, and the call waits while it mounts. What it misses is read-only, so a mistake fails and never writes |

Such an overlay begins as high up as it can, so that files can be renamed between neighbours. Mounts inside it are moved on top, and so is the scratch folder. Servers' sockets are bound there too, since nobody answers at an overlay's copy.
A user may not cover a folder that holds one of the system's mounts. Its subfolders are covered, and a file directly in it can't be written.

An overlay renames an old folder only with `redirect_dir`, which a user can't have. So the supervisor replaces such a folder by a copy just before the rename.
A program that renames a file from one overlay into another fails, as it does between two file systems.

Python's trials use the same view, from `crates/files`. They have no listener, since a process can have only one.
The watch at first took their moved mounts for a container's, and refused the resume. A mount that keeps its path now passes.

## Inputs in memory

On a tmpfs a write through a mapping moves no time, so it can be undone unseen.

| option | outcome |
| --- | --- |
| [A private copy](bugs/resuming/a-mapped-input-in-memory.md) in a mount namespace | 90 lines, and it missed later mappings, folders and `--shared` |
| A read lease, held for the run | A prototype saw old mappings and later writers. But it takes a descriptor for each file, and blocks a writer for 45 s unless a thread lets go |
| **A lease for an instant at each check, and a watch that ends when a writer closes the file** | Chosen. A writer is either still there or has closed. Any of the user's processes can check both |

A file that is open for writing as the run starts is now refused, even if it is idle. So is another user's, on which the kernel grants no lease. Beyond the system's limit on watches, a writer that has come and gone shows only by the hash.

## `submit` against `run`

Shipped copies had the time of their copying, so a script that takes the newest forecast got 5 mm for 80, with exit code 0. The package now has the times of files and folders. They are no part of a run's identity, so staging the same inputs again stops no resume.

A raster's world file stayed behind too. Shipping every file with the same stem would need no list, but would take pictures and results along. So there is a list of endings.
They are inputs only under `submit`: GDAL writes an `.aux.xml` beside a raster that it reads, which would fail a `run` that had pinned it.
