# A woken node empties a kernel's file

Found by a model testing the core under faults. **It is open, and no fix has been tried.**

A machine was paused until its node had been replaced. On waking, the old node began a task that its successor had finished and saved. The kernel opened its own file to overwrite it, and the node was killed. The run ended with exit code 0 and right tiles, and the file was empty.
It is a race: one pause showed it in 1 of 2 runs.

**Cause.** Only messages are fenced. A node starts kernels without knowing that it is still in force.

| fix left to try | what speaks against it |
| --- | --- |
| A node starts a kernel only under a lease from the leader | A healthy run must go on while the registry is down |
| A node that finds it has been stopped for long asks before its next kernel | A pause inside a kernel, just before the `open`, still gets through |
| A replaced node may finish its running kernels before it is killed | The file is then whole, but a later task's contents may be replaced by an earlier one's |

`woken_node_empties_a_kernels_file.py` shows it.
