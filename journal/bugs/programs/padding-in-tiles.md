# Padding made equal tiles differ

**Found by** a model testing the Python client. Tiles of `np.longdouble` had equal values and other hashes in every run, so `verify --recompute` failed a right run. A `Fill` of
aligned records failed the audit.

**Cause.** NumPy copies the 6 unused bytes of an x86 long double from the stack, and nothing sets the gaps in a record.

**Fix.** Each type's padding is worked out when tiles are declared, and cleared in the outputs of kernels, compiled ones too, and of `init` functions and folds. Trials ignore it.
Refusing such types would have been shorter, but a sum in extended precision is a fair thing to want.

**Test:** `test_padding_is_cleared_after_every_kind_of_task`. **Cost:** one pass over such outputs. Other types pay a test for emptiness.
