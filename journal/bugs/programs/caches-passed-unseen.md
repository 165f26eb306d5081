# A stale cache, or a cached draw, passed unseen

**Found by** a model testing the fixes to the Python client. The first form was a regression from 0.4.0.

**How it showed.** A function with `functools.cache` read a variable that the script changed. Each of two nodes used it once, and so got a fresh value, where a
sequential run gets the first value twice. And a cached `time.time()` passed if the run was stopped and resumed after its last use.

**Cause.** A cache was tried only at the list's end, by emptying it, with a task that this process had kept. 0.4.0 ran that task with the script's last variables, which
found the first form by accident, and [corrupted other scripts](trials-disturbed-the-script.md).

## The fix, for the first form

At the list's end each node notes what its caches hold, by their arguments. A node then runs a kept task with an empty stand-in for the cache. If the function gives what that node remembers,
the nodes' results must be equal, unless one of these holds:

| a result may differ if | as with |
| --- | --- |
| it is not what this node's own cache holds | a temporary folder, a handle, work space |
| the script has changed nothing that the function reads | an object with an address in it |
| the function names `np.empty` or the process's id | a folder for each process |
| the function reaches another cache, or a variable that tasks change | a file in a cached temporary folder |
| the script's source names `cache_clear` | a cache that is emptied for each member |
| a node's cache has dropped a result | `lru_cache(2)` of a step's forcing, in a loop over members |

| other option | verdict |
| --- | --- |
| compare the variables at each filling, as for Numba | refuses a function that reads `setup["size"]` while `setup["t"]` changes |
| refuse a cache that outlasts a change to its variables | refuses one whose key is the step |
| take the entries out of the cache's dict, and put them back | a bounded cache also links them in a list, and would be left with freed links |
| count the calls of `cache_clear` by wrapping it | misses a method that was bound before the flow |

## The attempt at the second form, which was taken back

To catch a draw before a save has it, the stand-in was first used in mid-run, at a function's first use of a cache. So was the trial of `os.getpid`. That worked, and disturbed correct scripts:

| found by | what happened |
| --- | --- |
| scripts written against it | A cached object that the script fills itself was refused. Freeing a stand-in's result removed the script's folder |
| a model testing the fix | The stand-in read on in an open file, so later steps got later records, **with exit code 0**. Every tile was copied while a cache stayed unused |

Leaving out kernels that reach an open file cured that script, but not one that reads from a bare descriptor, or calls a library with a state of its own. Python can't see those effects, so such a function is not called again before the end.
Only looking at a cache in mid-run can't tell a draw that counts from a start time that is only logged.

The same model found that two cached closures of one factory had one name, so each is now numbered.

## The second form, by looking and by harmless calls

A node now notes each new result after the task that made it, for a cache's first 256 misses. Saves keep the notes, so a stale cache that is filled anew after a stop is refused.
The results are read through the garbage collector, since asking a bounded cache would change what it drops next.

A model testing the first fix found a correct script refused. Its cache held each day's forcing with a work array that only wet days used, and a dry day's task vouched for all days.
Now a result that could be changed is compared by itself, and only if each node that ends with it has shown its own to be as it was made.

A function that names a clock or a generator is called again at its first use, if it reaches only plain values, NumPy and Python's own arithmetic. If its results vary, and a kept task gives other tiles with a new one, the run fails.
That is the end's verdict, made before a save can hide it. Any other function may have effects, and the attempt above shows what calling it does.

**Tests:** those that name a cache in `test_trials.py`, `test_look_alikes.py` and `test_restarts.py`, whose expected failure has what still passes if only saved tasks used it: a draw from a file, a draw that the kernel's first tasks didn't use, and a process id. A second reader found that the last two had lost their test.

**Cost.** At the end, one more run of each kept task whose cache may be stale, and a digest of up to 256 results of each cache.

**What is left.** A draw from a file or a library that only tasks from before a restart used. Results are compared only for arguments that are numbers, text, or objects whose attributes the kernel reads.

The second form caused [a refusal after a kill](cached-work-array-failed-after-a-kill.md).
