# `ll.load` gave damaged files, or another run's

Found by a model testing the Python client and the guards.

An array that ended in zeros had a mean of 0.37 for 3.02. A store that lacked a chunk passed. After a second fetch into one folder, the first result's `path` gave the second run's maps.

**Cause.** Only `.npy` files were guarded, and only by inode and time.

**Fix.** Every file that a result hands out must have the checksum in its report. It is checked again if its inode, length or times change.

A store that is open already is beyond reach: if the user's folder then gets another run, Zarr reads that.

**Cost.** The first use of an array reads all of it, on all cores, even if only a corner is wanted.

**Test.** `test_a_programs_results` and `test_a_floods_results` harm each file in three ways.
