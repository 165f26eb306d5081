# Data that differed between nodes passed inside a work array or a factorization

Two known issues, shown by a model testing the Python client.

**How it showed.** A kernel wrote the middle of a padded array, and read its rim, which was drawn without a seed. Another solved with a `splu` of a random matrix. Both runs completed.

**Cause.** An array that tasks change counted as work space as a whole, since `np.empty` may differ. A `SuperLU` can't be pickled, so only its class was compared.

## Work arrays

At a work array's first trial, `_work_arrays.py` has the nodes compare the items that no task has changed: all together, and the first and the last alone, each under its indices.
Unused items of `np.empty` [are now zeros](np-empty-hid-differing-data.md). Nothing is compared of an array in a library's object, one with addresses, or one in which earlier tasks may have left something.

**The first fix was taken back.** It ran a task with those items nudged, to find the ones that count, and so could allow `np.empty`. A model testing it showed that a float is a mark as often as a whole number is an index.
With a rim of -9999.25 for -9999, a correct Numba loop ran off its array, a NumPy loop never ended, and a kernel's own file kept nudged numbers. No check may run a task on values that the script never made.

## Compiled objects

A `SuperLU` is compared by what it solves for one fixed vector. Its `L` and `U` would do too, but it keeps a copy of them once asked.

Reading every compiled object's attributes was rejected: a getter may read a file or warn, and a solver's exposed work space would be refused. A handle of a C library
has no attributes at all. Two scripts that differ only in the bytes behind it look the same to Python, so only running one task on two nodes could tell them apart.
The reads that this takes would change the list, and so keep every earlier save from resuming.

An attempt digested the allocation behind a handle, less the words that point into mapped memory. Each case ran in six processes:

| behind the handle | should be | was |
| --- | --- | --- |
| a process id | different | different |
| the same, one pointer further | different | **alike** |
| a constant text, a half-filled table, an open `FILE` | alike | **different**, by their unused bytes |
| a table from `calloc` | alike | alike |
| a pointer into a table | alike | **a crash**, since a pointer has no size |

**Tests:** `python/tests/test_work_arrays.py`, with an expected failure for a handle.

**Cost.** An array that is drawn without a seed is refused even if tasks read only what they have written. Use `np.zeros`.
One solve for each factorization on each node, and the last is kept in memory until another is met. At first every call solved again.

**What is left.** Arrays of over 64 MiB, and a node whose tasks changed nothing in the array.

## Views, and a field's later arrays

A model testing the zeroing allocator found two gaps. A view has no allocator of its own, so a reshaped work array was taken to be possibly unset, and data that differed in it passed. Now the array that owns the memory is asked.
The test is the case `a view` of `test_data_that_differs_in_a_work_array_is_named`.

The other gap was [a `jitclass`'s later arrays](compiled-objects-later-fields.md).
