# Stale bytecode ran for modules in other folders

Found by a model testing earlier fixes. A module that `--input` or `PYTHONPATH` gave still ran as its earlier version, with exit code 0.

**Cause.** Only the modules beside the script had their stale bytecode deleted.

**Fix.** So do all inputs, and what the script imports from `PYTHONPATH`. A module that it reaches through `sys.path` must be an `--input`, as the manual says.

**What it broke.** A model testing it put pandas and SciPy on `PYTHONPATH`, and each start took minutes and deleted their bytecode. A package was walked again for each name imported from it.
Now it is walked once, and a folder that pip has installed into is left alone.

**Test:** three more cases of `test_a_module_runs_in_place_of_the_bytecode_of_one_with_its_size_and_time`.
