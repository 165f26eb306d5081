# Data that differed between nodes passed in a table with a work column

**Found by** a model testing the Python client. 0.4.0 had it too.

**How it showed.** A script drew a column of a `DataFrame` without a seed, and its kernel overwrote another. The run completed with each node's own values. So did one with a structured, masked or Numba-made array, a `DataArray` or a sparse matrix.

**Cause.** [The comparison of a work array's unchanged items](data-in-work-arrays-and-factorizations.md) took only NumPy's own arrays of plain numbers, and left out a whole variable if any library's object was in it.

**Fix.** It takes every array that the script's own objects hold, field by field, and the columns of the classes that `_libraries.columns_of` knows. Other libraries' arrays stay out, as a solver's may hold anything.

**Tests:** `test_so_is_data_in_a_table_of_which_tasks_write_another_part`, and `test_such_a_table_is_fine_if_its_data_is_alike`.

**Cost.** A node keeps one more copy of the numbers in each table of up to 64 MiB that a kernel names. Unset items in an array that a library's Numba code made are refused, if tasks write only part of it.

**What is left.** Text and times in such a table, columns after the 256th, and a table that a kernel first meets after tasks have changed another variable, with which it might share memory.
