# A stale cache, or a cached draw, passed unseen

**Found by** a model testing the fixes to the Python client. The first form was a regression from 0.4.0.

**How it showed.** A function with `functools.cache` read a variable that the script changed. Each of two nodes used it once, and so got a fresh value, where a
sequential run gets the first value twice. And a cached `time.time()` passed if the run was stopped and resumed after its last use.

**Cause.** A cache was tried only at the list's end, by emptying it, with a task that this process had kept. 0.4.0 ran that task with the script's last variables, which
found the first form by accident, and [corrupted other scripts](bug-trials-disturbed-the-script.md).

## The fix

`_caches.py` tries a task before it ends, so before a save can have it. The script's cache is not emptied: the variables that name it get an empty stand-in for
the while. That happens at a function's first use of a cache, and at its first 8 runs, its 16th, its 256th and so on if they add to it. `os.getpid` is tried at the first run too.

The stand-in sees each call's arguments and its fresh result. The nodes, and later starts, compare those results by their arguments, unless one of these holds:

| a result may differ if | as with |
| --- | --- |
| it is not what this node's own cache holds | a temporary folder, a handle, work space |
| the script has changed nothing that the function reads | an object with an address in it |
| the function names `np.empty` or the process's id | a folder for each process |
| the function reads a variable that tasks change | a file in a temporary folder that a task has made |
| the script's source names `cache_clear` | a cache that is emptied for each member |
| a node's cache has dropped a result | `lru_cache(2)` of a step's forcing, in a loop over members |

| other option | verdict |
| --- | --- |
| compare the variables at each filling, as for Numba | refuses a function that reads `setup["size"]` while `setup["t"]` changes |
| refuse a cache that outlasts a change to its variables | refuses one whose key is the step |
| take the entries out of the cache's dict, and put them back | a bounded cache also links them in a list, and would be left with freed links |
| count the calls of `cache_clear` by wrapping it | misses a method that was bound before the flow |

Scripts written against the first version found two regressions. It refused any task that gave other bytes with the stand-in, and so a script that fills or changes a cached object itself,
alike on all nodes. Now a trial in mid-run refuses only if two stand-ins disagree. And freeing a stand-in's result ran its `__del__`, which removed the script's folder. Such results are kept.

A model testing the fix found two more refusals: two cached closures of one factory had one name, so each is numbered, and a path in a cached folder was compared.

It also found a wrong result that the trial itself caused: the stand-in read on in an open file, so later steps got later records. Now there is no stand-in if the kernel reaches
anything that can't be pickled, or for a function that uses another cache. Those are tried at the end, as before. An effect through a bare descriptor or a library's own state is still repeated.

The first version also looked for `cache_clear` in the files of all frames. `functools.py` was among them, so nothing was ever compared.

**Tests:** those that name a cache in `test_trials.py` and `test_restarts.py`.

**Cost.** On nodes, two more runs of a task and one more of the cached function for each trial. A function's tasks are copied until it has used each of its caches:
a kernel that touches one item of a 32 MB tile, and names a cache that it never calls, took up to 7 times as long.

**What is left.** A cache that only a container, a `partial` or a `staticmethod` holds has no stand-in, and is tried at the end as before. Only the first 16 results of
a trial are compared, and only if the arguments are numbers, text, or objects whose attributes the kernel reads.
