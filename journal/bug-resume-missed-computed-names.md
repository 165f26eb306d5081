# A resume mixed in files and variables with computed names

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

[An earlier page](resuming.md) ruled `LD_PRELOAD` out because it changes how programs run. So the library keeps no descriptor, lock or heap, restores `errno`, names no version of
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

**What stays.** A static executable or a child under `env -i` loads no library. An executable that walks `environ` itself, or a package that computes a name, is not heard to ask. A listing doesn't show its pattern, and C's `glob` is not heard. An empty
file counts as none: nothing tells a sign that steers the result from one that asked for the stop. A cluster's `resume` has only the files that were shipped, and takes no notes.

## Found after those fixes

A model testing them found these. They are open, and no fix has been tried. The README names the tests, which cover `touch`, the hard link, `du` and the sanitizer.

| how it shows | cause | left to try |
| --- | --- | --- |
| A changed input elsewhere is mixed in after `touch` or `ln` | The path counts as made by the program, so later reads are dropped | Take `O_WRONLY` without `O_TRUNC` on an existing file for an update, and a link for a read of its source |
| A changed variable is mixed in behind a default `env=os.environ` of a `lambda`, an `async def` or a signature's later line | `is_plain_use` takes it for a child's environment | Parse the script |
| A new, unread file refuses a resume after SQLite, `flock`, `du` or `find` | Any open of a folder counts as a listing | Hear `fdopendir` instead, which would leave `du` and `find` |
| An edited, unread file refuses the resume of a script with `getsize` | One such word dates every file that is looked at | Date only files that are opened too |
| A tool with its own `__asan_default_options` does not start | It hides the library's | Add to `ASAN_OPTIONS` |
| A child under another account prints the loader's error | The state folder is private | Keep the library where all can read it |
| With a space in the state's path and no home, `dict(os.environ)` can't resume | `LD_PRELOAD` holds the launcher's process id again | Leave it out of the comparison |

One more is fixed. A file that a script awaited with `try: open()` refused a resume, since the open that succeeded was dropped as a repeat of those that failed.
The library now forgets an open that missed, so each failed open costs its four system calls. A file that comes between the library's look and the open itself is still taken for missing.
`a_file_that_was_opened_until_it_came_stops_no_resume` failed before.

So is a default `env=os.environ` on the line of its `def`, which now makes every variable count. That case of `every_variable_counts_for_a_script_that_computes_a_name` failed before.
