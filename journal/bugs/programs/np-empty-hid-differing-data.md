# One call of `np.empty` hid differing data in every work array

A known issue, shown by a model testing the Python client.

**How it showed.** A kernel wrote one item of an array and read another, which was drawn without a seed. The run completed if the script called `np.empty` anywhere.
And a correct script was refused for an `np.empty` that no task wrote.

**Cause.** Unset memory differs between nodes, and can't be told from data. [Nudging the items](data-in-work-arrays-and-factorizations.md) to see which count had crashed correct kernels.

**Fix.** Leave no memory unset. Under the command, `import ledgerline` gives NumPy an allocator that clears what the script makes. Tasks keep NumPy's own, so their temporary arrays cost no more.
Zeros are one of the values that `np.empty` may give. Replacing the function itself would have missed `empty_like` and libraries' arrays, and Numba would not have known it.

NumPy says which allocator made an array. For one from another thread or an earlier import, the script's source still decides.

**Tests:** the cases of `python/tests/test_work_arrays.py` that are named for unset items. Two correct scripts there filled `np.empty` with a draw, to stand for unset memory, and so could not be told from the wrong one.
They now get memory that a draw has just left.

**Cost.** The script's own arrays are cleared once. A copy of unset memory that Numba or an earlier import made is refused, if tasks write only part of it.
