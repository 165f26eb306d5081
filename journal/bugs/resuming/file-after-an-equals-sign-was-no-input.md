# `--rates=FILE` was no input

Found by models testing the command and the Python client. `--rates rates.txt` was pinned, shipped and reported, and `--rates=rates.txt` was not.
An edit and one lost node gave a complete, mixed result. And `submit --input /abs/data ./model /abs/data` shipped copies and read the originals.

**Cause.** Three places looked for paths in arguments, each in its own way.

**Fix.** `path_in` finds them for all. The trap is `--log=FILE`: once the file exists it would be an input, and every second run would fail.
Guessing from the option's name fails both ways, so the order of events decides. Under `run` such a file has a pin that yields if the launcher
saw it written before anything read or mapped it. A file that was read first is never excused. On a cluster each machine has a private copy,
which only the program can change, so it is shipped and not pinned. An absolute path inside an `--input` folder is rewritten to the copy, and a
folder of which only some files are shipped is refused.

**Tests.** In crates/cli/tests, undeclared.rs: `a_file_after_an_equals_sign_is_an_input` and `a_program_that_writes_logs_and_files_of_its_own_...`;
shipped.rs; and `arguments_name_the_shipped_copies` in crates/cli/src/client/pack.rs.

**Cost.** An existing output is hashed, and under `submit` shipped and then written in the machine's copy. A user's edit that comes before the
program's first read makes the file pass for an output.
