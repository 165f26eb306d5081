# What a script later gave to a compiled object's field was not compared

**Found by** a model testing the Python client, and its other two forms by the fix's tests.

| how it showed | cause |
| --- | --- |
| `soil.given = np.random.rand(1)` in a loop completed, with other values on each node | Numba may give another view of a field at each look, so the first was kept, and only that was watched |
| So did `soil = Soil(np.random.rand())` | The fields were watched in the first object, and not through the variable |
| A correct script that filled a field's array of over 256 KiB in place was refused. 0.4.0 ran it | A large array that changes between samples is taken to be changed by tasks unless the script names it, and that search did not look into compiled objects |

**Fix.** `Field` in `_compiled_classes.py` makes a field act like a plain attribute of whichever object the variable holds. It keeps a view until the address, shape, strides or type change.
If tasks assign the variable, its objects are their work space, and only the one that was met is watched. `Reads.may_fill` looks for the field's name in the script and in the methods that it calls.

**Tests:** `test_so_is_what_the_script_gives_its_field_later`, `test_that_may_be_another_at_each_step` and `test_its_work_space_may_be_replaced`.

**Cost.** A call of a Python function for each such field, at each call of the kernel.

## In a container

A compiled object in a list or a dict was compared only by its class. The first 16 that a container holds when it is met are now watched like any other, as `test_compiled_objects_in_a_list_are_compared` shows.
Watching all was tried: with one for each of 1,000 tiles, a run of 18 s had not ended after 100, since every field is looked at around every task. Later objects are a known issue.
