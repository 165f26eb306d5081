# A rebuild lost a flood's saves

A known issue. A flood's identity had the hash of the whole command, so any rebuild started it from zero.

**Fix.** crates/cli/build.rs hashes the sources of the solver, its input crate, the library and the core, and `Cargo.lock`, and that stands for the
program. A version number kept by people would outlast more changes, but one forgotten step would mix two solvers in one result. Saves can never
go on across a changed solver, as the result would have the bits of no run on one machine. They are kept, for the build that made them.

**Test.** `..._goes_on_under_another_build_of_its_solver` in crates/cli/tests/unchecked.rs.
