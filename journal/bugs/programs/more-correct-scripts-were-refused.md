# More correct Python scripts were refused

**Found by** a model testing the clients. The tests are in `python/tests/test_look_alikes.py`.

| the script | cause | fix |
| --- | --- | --- |
| reaches two closures of one factory, or methods of two objects. 0.4.0 ran it | Both noted a digest for one name and call, and the two differed | A digest is noted once, [when the call has ended](../resuming/last-saved-calls-were-not-compared.md) |
| makes a solver or a closure when a task first needs it, and loses a node | What lay inside that was met at another call on each node | The search follows the script's object, and not one that tasks have put in its place |
| reads `scipy.constants.g`, which loads a module | The same | A library's variable is compared with those that were met at the same call |
| caches what it reads from a file that closes before the flow | The last trial could not fill the cache again, and its exception counted as another result | A kept task that raises without the tasks' changes shows nothing, unless it misses an item |
| makes a model with `self.work` inside the block | An attribute that the script's code only assigns counted as read | It no longer does |
| reports `vars(args)` | That counted as reading every attribute of every object | In the block and the frames above a call, it reads that namespace alone |
| passes a slice of an xarray file, a distribution, a tree or a spline to a task | The pickle was the hash, with its random ids, pointers, unused room and NumPy's unseeded generator | A second pickle leaves those out. A task that draws from that generator is refused |

The last changes the list's hash for such arguments, so the few that happened to be equal can't resume a save of 0.4.0. A seeded generator is hashed as before.

## Still refused

- `spsolve` on a matrix with unsorted indices that the block reads too. The task really changes the matrix, and with it the order of later sums. Call `sum_duplicates()` first.
