# A program's floating-point traps killed its nodes at saves

**Found by** a model testing the Fortran client. With `gfortran -ffpe-trap=invalid`, a run had about 100 recoveries and 1 or 2 saves in 20 s, against 0 and 8.

**Cause.** A thread inherits its parent's floating-point environment. The library's own threads so had the program's traps, and the price of a save
divides 0 by 0 on purpose when no kernel was sampled.

**Fix.** Every thread that the runtime starts takes the default environment, as Rust assumes. Mending that one division would have left the next.
The test is `test_a_program_that_traps_floating_point_errors_meets_none_of_the_librarys`.
