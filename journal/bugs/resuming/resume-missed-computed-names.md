# A resume mixed in files and variables with computed names

Superseded: the watch that this page mended has been replaced, with its tests, by [one that hears every file](../../hearing-what-a-program-opens.md).

A known issue, shown by a model testing the known issues. A run was stopped, and went on from its saves with exit code 0 after any of these: a changed file outside
the watched folders or in a hidden one, a file that the program had looked for and that had appeared since, a changed variable that only a library or a computed name asked for.

**Cause.** The launcher guessed from the program's text and place what it might read.

| option | outcome |
| --- | --- |
| Compare the whole environment | No list has every terminal's variables, so resumes from a new shell would be refused. It is kept for scripts that may compute a name |
| Python's audit hook | It misses `stat`, netCDF, GDAL and the other languages |
| A seccomp filter that notifies the supervisor | It sees static executables too. But it needs `no_new_privs`, which breaks `sudo` and `fusermount` in a program, and a signal can make `stat` fail with `EINTR`. Not built |
| `ptrace` | It shuts debuggers out, and changes how a stopped node looks. Not built |
| **A preloaded library** | chosen. Where it can't load, the watch sees as much as before |

**Fix.** crates/cli/preload stands in front of `open`, `stat`, `opendir`, `getenv` and their kin, and writes each new name to the launcher's pipe. `run/asked.rs` makes notes of
them. Since it knows who made a file, a program's logs, locks and temporary files stop no resume. Python and the shells copy the environment as they start, so for them the library shows
only which modules were loaded, and a resume searches those for the names of variables that differ.

[An earlier page](../../resuming.md) ruled `LD_PRELOAD` out because it changes how programs run. So the library keeps no descriptor, lock or heap, restores `errno`, names no version of
the C library, and tells AddressSanitizer to accept its place.

**Tests.** In crates/cli/tests/undeclared.rs, from `a_file_counts_wherever_it_lies` to `a_new_shell_stops_no_resume`, and
`test_a_resume_does_not_mix_two_values_of_a_variable_that_a_package_reads`.

**Bugs in the fix**, found by a model that tried it:

| what happened | cause | fix |
| --- | --- | --- |
| A kernel that reads `dict(os.environ)` could never resume | `LD_PRELOAD` held the launcher's process id | It names a file in the state folder, or in the home folder if that path has a space |
| A new folder beside the script, or a new raster beside one that was read, refused a resume | The importer and GDAL list folders too | Without a call such as `glob(`, kinds of file that were opened before the listing don't count, and folders beside a script never do |
| A rebuilt library or tool elsewhere was mixed in | The kernel and the loader open those | Each process names its code as it starts, and a node again as it seals a save |
| A model with a function `link` of its own crashed | The library stood in for it, and read a number as a path | On x86-64 such a call jumps straight on. A *variable* of such a name in a shared library would still clash |
| A tool in a user namespace printed the loader's error | It could not open the launcher's descriptor | The library is a real file, where the folder allows code. A container that lacks that folder still prints it |
| An input behind `ln -sf`, one that SQLite opened in a hidden folder, and one that `find` found were missed | Making a link counted for its target, opening for update counted as a cache, and only `opendir` as a listing | Each is told apart |
| Packages and listings behind a shell wrapper, a module of `import_module`, and a file that is only dated were missed | They were left to a check that did not run, or were not noted | They are noted |
| A program's own links and renamed folders, cleared caches, a file that it had waited for, and a terminal's variables refused a resume | Too much counted | What the program made first is its own, also with its folder. `eval "$(…)"`, an environment that is handed to a child and the standard library no longer count as asking |
| An old Fortran log or raster elsewhere refused a resume | Both are opened for reading before they are written | Outside the watch, a file that the program also writes doesn't count. So a state that it keeps there is missed, as before |

**Cost.** Four system calls for each new path. More resumes need `--resume`, such as those of a script that hands `os.environ` on, from a terminal with variables of its own.

**What stays.** An executable that walks `environ` itself, or an installed package that computes a name, is not heard to ask. C's `glob` is not heard. A cluster's `resume` has only the
files that were shipped, and takes no notes.

## Found after those fixes

A model testing them found more, which have pages of their own: [inputs that were missed](resume-missed-what-it-could-have-heard.md), [wrong refusals](unread-files-refused-a-resume.md)
and [disturbed tools](../programs/preloaded-library-disturbed-tools.md).

Two were fixed at once. A file that a script awaited with `try: open()` refused a resume, since the open that succeeded was dropped as a repeat of those that failed.
The library now remembers that the file was missing, and looks again at each try, which costs one system call. A file that comes between the library's look and the open itself is still taken for missing.
The test, now `a_file_that_was_awaited_stops_no_resume`, failed before.

And a default `env=os.environ` on the line of its `def` was taken for a child's environment. It now makes every variable count. That case of `every_variable_counts_for_a_script_that_computes_a_name` failed before.
