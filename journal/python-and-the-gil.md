# Python and the GIL

The script's thread walks the list, and workers run kernels. Both need the GIL. A walker that sleeps with it hangs the
node, and one that lets go of it for every call can't pass a task in a microsecond.

## When the walker lets go

Both ways were built. Seconds for `bench/python/own.py`, as the median and range of three runs on a quiet machine:

| nodes x workers, doubles a tile | for every task that concerns the node | only to sleep |
| --- | --- | --- |
| 1 x 1, 8 | 1.16 (1.06 to 1.24) | 0.89 (0.57 to 0.93) |
| 1 x 1, 16,384 | 0.83 (0.63 to 1.03) | 0.79 (0.42 to 0.86) |
| 4 x 1, 8 | 0.64 (0.58 to 0.68) | 0.53 (0.38 to 0.56) |
| 4 x 8, 8 | 3.02 (2.82 to 3.76) | 2.65 (2.08 to 2.68) |

The first is in "Add the Python module, the C library and their examples". The second, "Keep the GIL while walking, and
let go only to sleep", stays. Its column also has the `malloc` change below, which 8 doubles don't reach.

The wrapper that lets go was first put around each of the walker's waits. While that was being measured, another change
added a wait, which the merge would have left holding the GIL. So the wrapper now sits in the one function that sleeps.

## Many workers on one GIL

The last row is five times slower than the one above it. "Let one worker at a time run short Python kernels" had workers
queue for a plain lock before the GIL whenever a kernel's runs were under 100 µs. On a busy machine, and with the node's
other changes of that hour, 4 x 8 took 1.13 to 1.24 s without it and 1.13 to 1.23 s with it on 8 doubles, and 0.78 to 0.87
against 0.55 to 0.73 on 16,384. One worker varied from 0.47 to 1.08 in the same round. That was too little for a lock
and three thresholds, so it was dropped, and the docs advise one node for each core.

## Time in the operating system

Heat on 4 nodes spent 5.4 to 5.8 s in the system and 3.6 s in user code. NumPy frees a 2 MiB temporary after each operator,
and glibc gave the pages back each time. With `malloc`'s trim and mmap thresholds raised, system time fell to 0.65 s and the
run from 2.6-2.9 s to 1.2 s, on a busy machine. On a quiet one, with 8 nodes, both changes together took the steps from 4.55
to 2.92 s. Dask gets the same limits in the comparison, as an extra row.

In a trial of 10 steps on a busy machine, Dask took 3.2 s with threads and `overlap`, 9.5 to 10.7 s with its distributed
scheduler, and 24 s with plain slicing. Persisting every step took 3.9 s. The first was kept for the comparison.

## Bulk calls

`map` first took 42 to 62 ns a task, against a target of 50, with three index operations on pairs of arrays left to NumPy.
Doing that one case directly gave 27 to 46. Every other kind of index is still NumPy's.
