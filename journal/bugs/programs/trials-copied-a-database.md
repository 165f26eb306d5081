# Trials copied a database into memory

Found by a model testing users' programs. Four nodes that read 300 rows took 2.5 GiB more.

**Cause.** SQLite opens its file for update, so the overlay copied all of it, up to 1 GiB.

**Fix.** A trial may write 64 MiB, and ends at a larger file.

**Cost.** Such a kernel gets no trial.

**Test:** `test_a_trial_copies_no_large_file_into_memory`.
