# `verify` paired an argument with its namesake

Found by a model testing the clients, in unreleased code. `verify` rejected a right result of `model.py --new=dem.npy old/dem.npy`.

**Cause.** It gave each argument the first recorded input whose path ends with it, but the report lists the files after a `=` last.

**Fix.** Plain arguments are paired first, and the others then from the list's end, longer names first. The test is `verify_tells_inputs_of_one_name_apart`.
