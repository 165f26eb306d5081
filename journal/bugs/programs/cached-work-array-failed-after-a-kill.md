# A cached work array failed a correct run after a kill

**Found by** a model testing [the notes that saves keep of caches](caches-passed-unseen.md). 0.4.0 ran the script.

**How it showed.** A function with `functools.cache` made a work array. One node wrote it and was killed, and its successor did not. At its end the run failed, since the cache's result "differs between nodes".

**Cause.** A result was digested after the task that made it, so the save had what the task had written. The process would have withdrawn that digest at its end, and never got there.

**Fix.** A save gets the digest of a result that could change only if the result was seen as the function returned it. A sample of tasks is traced for that, as for an argument's text forms.
If the task then writes it, the same note says that it is work space. Other such results are noted at the list's end alone.

| other option | verdict |
| --- | --- |
| withdraw each restored result that the process has not vouched for | still fails if the successor gets the array and leaves it alone, and any idle node would hide a stale result |
| call the function again after the task | it may have effects |
| trace every task | slows all of a kernel's Python code, for the whole run |

**Test:** `test_a_cached_work_array_may_have_been_written_by_a_killed_node`.

**Cost.** A kernel whose cache is unused or holds arrays or objects is traced in its first 16 tasks on a node, and then in 8 for each doubling.
A stale array that an untraced task made before a restart is no longer found, as in 0.4.0. Stale numbers and text are.
