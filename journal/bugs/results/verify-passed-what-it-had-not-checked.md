# `verify` passed what it had not checked

Found by models testing the command and the known issues. It exited with 0 for swapped input files, one file given twice, another number as an
argument, an edited `--input`, a damaged field of the report, and a flood of 0.1.0 held against another terrain. It also blamed the scenario of
every sound flood that had been continued in place.

**Cause.** It asked only whether each file's hash was somewhere in the report, and what it could not check had no part in the exit code.

**Fix.** `verify/inputs.rs` pairs each argument, module and scenario file with the recorded one in its place, and looks for every recorded input.
`--recompute` compares the fields. If the list, the command or an input is unchecked, the exit code is 1, as for any failed `verify`. A flood
that has replaced its own state is `partly verified` by its files.

**Tests.** crates/cli/tests/unchecked.rs. Three older tests that expected 0 for `partly verified` expect 1.

**Cost.** Plain `verify` no longer gives 0 after an edit of a script, for a program that ran alone, for a flood that replaced its input, or for a
flood of another release. `--recompute` decides the first two. A code of its own for "partly" was considered, but the exit codes are a contract.
Plain `verify` does not compare fields: they have no checksum, and its closing line says so.
