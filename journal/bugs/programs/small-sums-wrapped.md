# A reduction's sum of small whole numbers wrapped

Found by a model testing the clients. `sum()` gave -294,967,296 for 4e9 in `int32`, and `True` for 40 `bool` parts.

**Cause.** The total has the parts' type. NumPy's own `sum` widens such types, so nobody expects that.

**Fix.** A sum that doesn't fit fails the run, and names `dtype=np.int64`. A wider total would have changed the tiles and hashes of sound scripts. Sums of 64 bits wrap, as NumPy's do.

**Test:** `test_a_sum_that_does_not_fit_its_type_fails`.
