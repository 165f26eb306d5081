# The launcher asked for too few open files

Found by a model testing the engine. Under the very limit that a refusal asked for, 450 nodes failed with exit code 1.

**Cause.** The count of three for each node left out the supervisor's socket.

**Fix.** It is four. `the_limit_on_open_files_that_a_refusal_asks_for_is_enough` in crates/cli/tests/open_files.rs takes the number from the refusal.
