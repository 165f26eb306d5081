# The checks' reruns disturbed correct Python scripts

*Superseded by [confined trials](../../confined-trials.md). The gate and the careful restoring are gone. The rule for kept tasks stays.*

**Found by** a model testing the Python client, in three forms.

| how it showed | cause |
| --- | --- |
| A loop over a dict skipped an item: 4301 for 4321, and `verify --recompute` passed it | After a trial, every container in the kernel's reach was emptied and filled again, changed or not. That closed the gap that a `pop` had left, under the script's live iterator |
| A pure kernel found a constant table empty | The same refill, while the workers ran |
| A Numba loop overwrote the heap | A kept copy of the first task, with a block of 8, was rerun when the script's `n` was 512 |

## The fix

- `Snapshot.restore` touches only a container that differs, and of a dict only the entries from the first that differs.
- A trial closes a gate, which waits for running pure tasks and holds new ones. A cache that both kinds of kernel share really is emptied by a trial, so the first point is not enough.
- A kept task (`Witness`) knows the variables of its call.

| for a kept task whose variables have moved on | verdict |
| --- | --- |
| put all of them back | unsafe: an old handle may have been freed, and an old container may be under a loop |
| drop the task | safe, but nearly every kernel reads a step number, and the first task is what shows that a later flag matters. `test_a_flag_is_found_although_the_script_has_moved_on` has such a script |
| **put back plain numbers and text, and drop it for anything else** | chosen. A number that may be an address is not plain |

Mixing old tasks with new variables had found stale caches by accident. So a function with a cache or work space also keeps a late task, renewed when the script changes one of its variables.

**Tests:** `python/tests/test_trials.py`, the first three. **Cost:** a second kept task, of up to 64 MiB, and a copy of one task's tiles at each call that follows a change by the script.

## What is left

- State inside a compiled library can't be put back, so a kept task meets it as it is then.
- A stale cache passes on a node that used it at only one value of the script's variable. Each such task got a fresh value. The sequential run is refused.
- If the script replaces an array after a function's last call, that function's last trials are not made.
