# A package changed, kept its version, and was mixed in

A known issue, shown by a model. An installed package was edited between a stop and a resume, and the result mixed the two.

**Cause.** `software.py` described an installed package by its version alone.

**Fix.** It adds a hash of the `.py` files that differ from the package's `RECORD`, and of all the code if pip built the package from a folder or
a repository. Hashing every package would have changed the line of each untouched one too, and so refused every stopped run after an upgrade.

**Test.** The case `1.0-1.0` of `test_a_resume_does_not_mix_two_versions_of_a_package` in python/tests/test_environment.py.

**Cost.** Each start reads the `.py` files of the imported packages. Machines that each compiled such a package themselves may be refused.

**Later.** That missed a released package whose compiled code or data is replaced, and two wheels with one version. Now every file that `RECORD` has a hash for is compared
with it, and all code counts in a package that came from no index. The test is `test_a_resume_does_not_mix_a_packages_compiled_code_or_data`. Listing NumPy, SciPy, pandas, xarray,
Numba and Rasterio went from 1.1 s to 1.7 s. Two indexes that serve different files under one version are still taken for one.

A model testing the clients then found that a library on `PYTHONPATH` counted, but not what it imports. Those imports are followed now, but for those of its tests. The test is
`test_a_resume_does_not_mix_two_versions_of_what_a_library_imports`.
