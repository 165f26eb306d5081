# What tasks left in a very large array passed unseen

A known issue, shown by a model testing the Python client.

**How it showed.** One kernel gathered a maximum in an outer array of 72 MiB, and another divided by it. Each node divided by its own, and the run completed.

**Cause.** Arrays of over 64 MiB were not copied, so a trial "without the tasks' changes" still had them. A copy in memory could have ended a correct run for lack of room.

**Fix.** `_large_copy.py` copies such an array in pieces of up to 1 MiB. Zeros take no room, and the rest goes to a temporary file that has no name. Putting it back writes
only the pieces that differ, so pages that the script never used stay unused. If the disk has under 1 GiB left, the pieces stay in memory.

Keeping only each piece's digest would cost nothing, but can't undo a change. Making the array read-only for a task, to learn whether it is written, would have Numba compile the kernel again.

**Tests:** the first four of `python/tests/test_work_arrays.py`.

**Cost.** Each process writes one copy of each large, writable array that a kernel names to `TMPDIR`, also if no task ever changes it, and another when it sees that the script
has changed it: 5.1 s for 1 GiB on a busy machine. `array.flags.writeable = False` spares that. Each trial of an array that tasks change copies it twice more.
Closures that are made anew for each step share one copy: at first each wrote its own.
A mapped file is still not copied.
