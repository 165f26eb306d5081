# The preloaded library disturbed three more tools

Found by a model testing it. No release had these. The tests are in crates/cli/tests/preloaded.rs, and each failed before.

| how it showed | cause | fix |
| --- | --- | --- |
| A sanitized tool with its own `__asan_default_options` did not start | Its function hides the library's | The option is in `ASAN_OPTIONS` too |
| A child under another account printed the loader's error | The state folder is private | Before each `execve` the library checks that it can be read, and otherwise blanks its name out |
| With a space in the state's path and no home, a kernel that uses `dict(os.environ)` could never resume | `LD_PRELOAD` can't hold a space, and fell back on a path with the launcher's process id | It holds the bare name, and `LD_LIBRARY_PATH` the folder |

A copy in `/tmp` would have served the last two. But a batch job that the program submits inherits the variable, and on its machine anybody could put a library under that name.

A state folder with `:` or `$` in its path, and no home, still gets the process id.
