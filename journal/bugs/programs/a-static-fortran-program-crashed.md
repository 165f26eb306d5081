# A static Fortran program crashed at its exit

Found by a model testing the clients. Linked with `-static`, the Fortran example ran on the nodes of 0.6.0, and now died of SIGSEGV.

**Cause.** Fortran's runtime refers weakly to functions such as `pthread_mutex_destroy`, and a static link had left them out. It calls them as it closes its units, [which a node now gets to](a-programs-own-files-were-cut-short.md).

**Fix.** The C library refers to them.

**Test:** `test_a_fortran_program_may_be_linked_statically`.
