# Early exports of an older package ended up in the new one's results

Found by a model testing the core. A run failed before its first save, the user upgraded the faulty package and resumed, and the results had
files that only the old version made.

**Cause.** A run with no save was taken for one that had left nothing, so its record forgot its software. Its early parts stayed.

**Fix.** On a cluster, a run that has early parts keeps its software, so the resume fails and names the package. Dropping the parts would
delete files that were confirmed as safe. Under `run`, a start with no save clears the run's state, and its ready files are in the output folder
until the same command starts.

**Test.** `test_a_clusters_early_exports_hold_it_to_its_packages_before_any_save` in python/tests/test_environment.py.

**Cost.** Such a run must be submitted again.
