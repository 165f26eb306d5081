# What tasks left in variables passed unseen

Six ways to a complete, wrong result, **found by** models testing the Python client, the engine and the clients. The tests are in `python/tests/test_trials.py`.

| how it showed | cause | fix |
| --- | --- | --- |
| A count that a kernel kept was used by `solve(flow)`, and the mean differed with the node count | Only the frame of the `with` block was read | At a call, what the frames between it and the block have yet to run is read too |
| One kernel gathered a maximum in an array, and another divided by its node's own | A work array is not looked at after its first change. The next reader's first look took the tasks' later changes for the script's, and made them the baseline | An array that tasks change gets a new baseline only with a new object. Other names for it share the baseline |
| The same in a pandas table, an `array.array`, a ctypes value or a `threading.local` | The change was seen but could not be undone, so the trials with and without it agreed | The undoing is checked by digest. If it failed, the trial gets an unpickled copy, and without one the run is refused |
| A `cached_property` had another value on each node | Any attribute with `__get__` was skipped | Its entry in the object's `__dict__` is a variable. The script may read it too |
| So had a Numba helper that reads a changing global | Each node compiles it at its own first use, and freezes the value | The values at a task that compiles it are compared between nodes and starts. Refusing any later change to the global would refuse a helper that is made anew for each value |
| Unseeded rain in a DataFrame or an interpolator was never compared | Filling an inner cache marked the whole object as changed | The arrays inside a variable are compared by themselves, as they were at first, unless tasks change those very arrays |

## What failed, or was rejected

- Keeping the helpers' frames until the end would be exact, but keeps their variables alive, and with them files and totals' handles.
- Reading all of a helper's code refuses one that sets a work array's rim before its first call.
- `self.count` with a default in the class still passed at first, as the object had no such attribute when the frames were read. An attribute is now matched by its object and name.
- Comparing a changed variable's whole first digest refuses a list of `np.empty` work arrays.

**Cost.** One more digest of each container at its first call, and a pickle of each library object of up to 64 MiB that a kernel reads. An `np.empty` array in a list that no
task ever writes now counts as differing, as it does in a dict.

**What is left.** Frames are read at a function's 1st, 9th, 65th call and so on, and when a task is seen to change something. A plain array that is part work space and part data is not compared.

The arrays among the attributes of an object that can't be pickled are compared too. These stay unseen, and `python/tests/test_known_issues.py` shows the first two:

| case | why |
| --- | --- |
| what tasks leave in an array of over 64 MiB | A trial needs two copies of it, and to put zeros back touches pages that the script never used. That could end a correct run for lack of memory |
| the data of a compiled object, such as a `splu` | It shows Python nothing but its class |
| a raw address that a kernel keeps | It is a plain number |
| masked items that a kernel stores | That is NumPy's own behaviour, and the same on any number of nodes |
