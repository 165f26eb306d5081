# Data that differed between nodes passed inside a work array or a factorization

Two known issues, shown by a model testing the Python client.

**How it showed.** A kernel wrote the middle of a padded array, and read its rim, which was drawn without a seed. Another solved with a `splu` of a random matrix. Both runs completed.

**Cause.** An array that tasks change counted as work space as a whole, since `np.empty` may differ. A `SuperLU` can't be pickled, so only its class was compared.

## Work arrays

At a work array's first trial, `_work_arrays.py` has the nodes compare the items that no task has changed: all together, and the first and the last alone, each under its indices.
Unused items of `np.empty` may differ, so nothing is compared if the script's source calls that or its like. Nor is an array in a library's object, one with addresses, or one in which earlier tasks may have left something.

**The first fix was taken back.** It ran a task with those items nudged, to find the ones that count, and so could allow `np.empty`. A model testing it showed that a float is a mark as often as a whole number is an index.
With a rim of -9999.25 for -9999, a correct Numba loop ran off its array, a NumPy loop never ended, and a kernel's own file kept nudged numbers. No check may run a task on values that the script never made.

## Compiled objects

A `SuperLU` is compared by what it solves for one fixed vector. Its `L` and `U` would do too, but it keeps a copy of them once asked.

Reading every compiled object's attributes was rejected: a getter may read a file or warn, and a solver's exposed work space would be refused. A handle of a C library
has no attributes at all. Two scripts that differ only in the bytes behind it look the same to Python, so only running one task on two nodes could tell them apart.
The reads that this takes would change the list, and so keep every earlier save from resuming.

**Tests:** `python/tests/test_work_arrays.py`, with an expected failure for `np.empty` and one for a handle. Two of its correct scripts let a draw stand for `np.empty`, and now call that.

**Cost.** An array that is drawn without a seed, or that a library leaves unset, is refused even if tasks read only what they have written. Use `np.zeros`.
One solve for each factorization on each node, and the last is kept in memory until another is met. At first every call solved again.

**What is left.** Scripts that call `np.empty`, arrays of over 64 MiB, and a node whose tasks changed nothing in the array.
