# A kernel that overflowed its stack was not named

**Found by** a model testing the C client. After nine restarts, the error blamed the machine's memory and disk. Under `--sequential` no crash was named.

**Cause.** The handler asks for a signal stack, which Rust's runtime gives each thread and C's does not. A sequential run had no handler.

**Fix.** A thread that has none gets one before its first kernel. Under `run --sequential`, the same handler prints the task. A program that is run by
itself keeps its own handlers, since gfortran's prints a backtrace. The test is `test_a_kernel_that_overflows_its_stack_is_named`.
