# A sequential run took another run's results for its own

Found by a model testing the command. While a `--sequential` program was loading, a second run got into the same `--out`. The first program
failed, and its command saw a `tiles.jsonl` and exited with 0.

**Cause.** The command dropped the folder's lock so that the program could take it.

**Fix.** The command keeps the lock, and says so in the `Start` that it hands down. The program locks that file instead, which keeps two processes
of one wrapper script apart. A busy folder is bad usage, with exit code 2.

**Test.** `a_sequential_run_holds_its_folder_while_its_program_loads` in crates/cli/tests/deletion.rs. It costs nothing.
