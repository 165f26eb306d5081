# One script, the same in every way of running it

Models testing 0.6.1 found these. Each gave another answer under plain `python` than on nodes, or refused a correct script.

## A list that kernels fill was read after the block

A mean of 35 came out as 31 under plain `python`, and as 13 or 53 on nodes. There were two causes. Only reads inside the block were refused. And the audit's second run added an item.

| option | verdict |
| --- | --- |
| Refuse any later line that names the variable, in every way | Plain `python` has one process, so it can give the right answer. And under the command most later lines never run |
| At the flow's end, give the variable its first value back | The script would get an empty list in silence |
| Replace it by an object that fails when it is used | It would be exact, but a cache is rightly used again by a second flow, or by `init` for another node |
| **Under the command, refuse the lines that will run. Under plain `python`, make no second run** | chosen |

The lines that run are those of [a script's end](how-a-script-ends.md): each `finally`, the exits of blocks, exit handlers, and the statements that are not skipped.
The search is the one that the block already had. A name that has got another value doesn't count, nor does `clear()`, nor a library's object, since `finally: connection.close()` is correct.

**What is left.** The search goes by names, so it misses a read by a thread or by `__del__`. Plain `python` no longer audits a function once it changes a variable, so there a gap in such a kernel's `Fill` passes.

## Linear algebra above the block had other bits

The command sets one thread from the start, and plain `python` had all cores until the flow opened.

| option | verdict |
| --- | --- |
| Compare the first values | Two separate commands share nothing in which to compare them |
| Always one thread from the import on | The command keeps a number that the user has set, so the two would differ again |
| **The command's rule, at the import** | chosen. Each library whose variable is unset gets one thread, whether it is loaded already or later |

A notebook that imports Ledgerline only to load results gets one thread too, until its user sets the variable. What is computed above the import is out of reach.

## A daemon thread was cut off

A writer thread wrote 0 of 10 lines, with exit code 0, since the script ended before `queue.join()`. Now any thread keeps the script going through harmless statements.
If other work comes first, the `join` is still skipped. The run then fails, if that statement names a live daemon or an unfinished queue.
To fail for every daemon would refuse all scripts that use Zarr or a progress bar.

**Its price.** A `join` of a daemon that never ends now hangs, as it does in plain Python.

## A cell's index in a copy

`cell.index` was a pair. On a block with layers NumPy takes a pair for a layer and a row, so the block was a subclass that knew such pairs by their identity. A copy of the block did not.

| option | verdict |
| --- | --- |
| Pass the subclass on to copies | `np.array(h)`, `np.where` and Numba drop it |
| Make the index `(..., row, column)` | `h[0, at[0], at[1]]` and `np.moveaxis(h, 0, -1)[at]` would then be wrong in silence |
| **Refuse `index` on layers, and add `cell.at(layer)`** | chosen. It breaks scripts, but at their first call and with the remedy. 74 lines of guesses go |

## A pinned namespace package lost to the machine's

Python prefers a package with `__init__.py` anywhere on its path, so the order of the path did not help. A finder in the environment now looks without `PYTHONPATH` first,
for names that the environment has a folder for. It steps in only where a regular package would hide a pinned namespace. So the machine's parts of a shared namespace are still found.

## dask's arrays were refused

Slicing one fills caches in its graph, which passed for a task's change. And its names end in a hash of an absolute path, which differs between a cluster's machines.
The digest now leaves out both. The graph still holds the data, the functions and the paths themselves, so an unseeded `dask.array.random` still differs between nodes.
Two graphs that differ only in which name feeds which layer now pass for the same.

**Tests:** `test_no_trace.py`, `test_what_comes_above_the_flow_has_the_commands_threads`, `test_a_daemon_threads_queue_is_waited_for`, `test_a_cell_of_a_grid_with_layers_names_its_layer`,
`test_a_pinned_namespace_package_comes_before_the_machines`, and the cases with dask in `test_trials.py`.
