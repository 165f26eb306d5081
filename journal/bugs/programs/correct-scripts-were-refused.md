# Correct Python scripts were refused

**Found by** a model testing the Python client. Eight scripts broke no rule and failed, two of them only at the run's end.

| script | cause | fix |
| --- | --- | --- |
| reads a `UnivariateSpline` or a `cKDTree` | their pickles hold unused room and pointers | their knots and coefficients, or points and order, are compared |
| reads a file through `xarray.open_dataset` | the file's manager has a random id | its path and options are compared |
| takes the length of a DataFrame or a DataArray that a kernel reads | a read fills an inner cache, which counted as a change | those attributes are left out |
| makes a work array under `if not hasattr(...)` | a trial set the absent attribute to `None` | it deletes it |
| makes a work array for each size | the first array stayed the baseline | a work array is still watched for being replaced |
| fills aligned records | the audit compared padding | [padding is cleared](padding-in-tiles.md) |

27 new scripts showed more: SciPy's triangulations, sparse matrices and Zarr's cached properties fill attributes too, `.values` makes xarray swap a lazy array for a loaded one, and the globals of a
kernel inside a helper counted as the helper's. A loaded array stands for its file for as long as their checksums agree.

| for libraries' objects | verdict |
| --- | --- |
| leave out all private state | a spline's coefficients are private, so unseeded data would pass |
| call any change that only adds a cache | adding a variable to a Dataset only adds |
| **a short list of what is no data, in `_libraries.py`** | chosen. What is not listed is compared, so a gap in it refuses and never passes |

The digest that saves must match is as before, but for the manager's id, so older saves resume. A wrong guess: that leaving out `_cache` was enough. pandas also leaves an empty dict of attributes out of its pickle.

**Tests:** `test_a_correct_script_completes` in `python/tests/test_trials.py`. `test_a_cache_or_work_space_hides_no_data_that_differs` shows that the same classes are still compared.
