# Loaded results gave a later run's arrays

**Found by** a model testing the clients.

**How it showed.** After `before = ll.load("out")` and another run into `out`, `before["a"]` was the new array, beside the old report.

**Cause.** Each use opened the file anew. **Fix.** `load` notes each file's inode and time, and a use of one that has changed raises `Error`. Mapping every file at once would keep the old values, but a run may have thousands.

**Test:** `test_loaded_results_refuse_a_later_runs_arrays` in `python/tests/test_look_alikes.py`.
