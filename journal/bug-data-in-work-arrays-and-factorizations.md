# Data that differed between nodes passed inside a work array or a factorization

Two known issues, shown by a model testing the Python client.

**How it showed.** A kernel wrote the middle of a padded array, and read its rim, which was drawn without a seed. Another solved with a `splu` of a random matrix. Both runs completed.

**Cause.** An array that tasks change counted as work space as a whole, since `np.empty` may differ. A `SuperLU` can't be pickled, so only its class was compared.

## Work arrays

After a trial has cleared a function, `_work_arrays.py` runs the task with the items nudged that no task has changed. If the result stays, the array is work space.
If not, it finds single items that count: all of up to 16, or else the first, a middle one and the last, by halving. The nodes compare those items by their index.
An array that began as zeros needs no run. It is noted as such, which contradicts any node on which an item counts that is not zero.

| other option | verdict |
| --- | --- |
| compare the first values whole, if any of them counts | refuses `np.empty` with a rim that the script sets |
| compare all that the task did not overwrite | refuses the same array if it has room to spare, or unset corners |
| nudge whole numbers too | they may be indices or links, so a compiled kernel could write out of bounds or never end |

A float keeps its whole part, and subnormals, infinities and NaNs are left alone, since Fortran keeps counts and flags in work arrays of floats.

## Compiled objects

A `SuperLU` is compared by what it solves for one fixed vector. Its `L` and `U` would do too, but it keeps a copy of them once asked.

Reading every compiled object's attributes was rejected: a getter may read a file or warn, and a solver's exposed work space would be refused. A handle of a C library
has no attributes at all. Two scripts that differ only in the bytes behind it look the same to Python, so only running one task on two nodes could tell them apart.
The reads that this takes would change the list, and so keep every earlier save from resuming.

**Tests:** `python/tests/test_work_arrays.py`, with an expected failure for whole numbers and one for a handle.

**Cost.** Once for each function, array and node: two more runs of a task if the array has unchanged items and did not begin as zeros, and up to about 5 log2(items) if they count.
One solve for each factorization on each node, and the last is kept in memory until another is met. At first every call solved again.

**What is left.** Only some of the items that count are compared, and none in an array of whole numbers or of over 64 MiB, or on a node whose tasks changed nothing in it.
