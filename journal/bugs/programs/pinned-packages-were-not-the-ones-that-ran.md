# Pinned packages were not the ones that ran

Found by a model testing `--requirements`. All but the last gave a wrong total with exit code 0.

| how it showed | cause | fix |
| --- | --- | --- |
| A package on `PYTHONPATH` ran in place of the pinned one | Python puts that variable first | A `.pth` file in the environment moves its folders last |
| The machine's version of a pinned command ran | The environment was not on `PATH` | The same file puts a folder with the packages' commands first |
| A wheel that was rebuilt during a build was cached under its old hash | pip read it through a link | It is copied, and the copy is hashed |
| One changed bit in a cached environment stayed for good | `ready` was trusted | It lists each file's hash, which is checked before each use |
| Two uploads of one version ran in one run | Machines compared versions | They also compare the hash of the file that pip installed from, and the run fails if those differ |
| A source archive with C code failed every run | Machines compared what each had compiled | That hash vouches for it |

| instead | why not |
| --- | --- |
| Unset `PYTHONPATH` | Scripts find their own modules there |
| Put the environment first in `PYTHONPATH`, or its `bin` in `PATH` | The machine's other Pythons would get its packages, or tools that start with `env python3` its Python |
| Rebuild a damaged environment in place | Another run may be using it |
| Add the hash to the line with the version | No save of 0.6.0 would match. It has a line of its own, which those may lack |

**Cost.** Each machine reads an environment once for each run. Machines for which pip picks different wheels of one version can no longer share a run, until `--hash` pins one.

**Tests:** the last five in `test_requirements.py`.

A model testing this fix mixed two builds in two more ways. A machine with no compiler left out an optional speed-up, which 0.6.0 had refused. And a package that only gave a command was not compared.
Now every pinned package is, with the number of its compiled modules. Two compilers that build one source differently still pass, which 0.6.0 refused along with equal ones.
