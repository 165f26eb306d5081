# Stale bytecode ran in place of a module

Found by a model testing the clients. A loop wrote each case's `settings.py` and ran it. Three runs in eight had the case before, with the new file's hash in their report, and `verify --recompute` passed them.

**Cause.** Python trusts `__pycache__` if the source has the same size and the same whole second.

**Fix.** The command deletes a module's cached bytecode unless that is newer than the file's last change, which no tool can set back. `PYTHONPYCACHEPREFIX` would have every run compile NumPy too.
A cache that the user may not write stays.

**Test:** `test_a_module_runs_in_place_of_the_bytecode_of_one_with_its_size_and_time`.
