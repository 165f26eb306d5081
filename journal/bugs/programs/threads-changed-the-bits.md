# Threads changed the last bits of a Python run

**Found by** a model testing the Python client. With `OMP_NUM_THREADS=2`, a pure kernel's OpenMP sum had one thread alone and two on nodes. A Numba `prange` sum had all
cores under plain `python`, and one under the command.

**Cause.** OpenMP's limit holds only on the thread that sets it, and the flow did not limit Numba.

**Fix.** Each worker sets both limits before its first kernel, and the flow sets Numba's. The flow also skipped its limits if the variables were 1 already, which a script can make
true after NumPy has read them. That short cut is gone.

Numba raises an error if its variable changes after it has started its threads. So the variable is set only if Numba has yet to be imported, and stays if it is imported inside the flow.

**Tests:** `test_a_pure_kernel_gets_one_openmp_thread` and `test_numba_has_one_thread_inside_a_flow`. **Cost:** parallel Numba loops run on one core under plain `python` too.
