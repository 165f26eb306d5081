# A stored traceback was taken for a kept view

Found by a model testing users' programs. A kernel that called `xarray.open_dataset` failed with "kept a view of a tile".

**Cause.** A library stored an `ImportError`, whose traceback held the kernel's frame.

**Fix.** If a view is still held, all frames that have ended are cleared first. That was done only for a debugger's.

**Cost.** A post-mortem of such a stored exception shows no variables.

**Test:** `test_a_traceback_that_a_library_stores_keeps_no_view`.
