# Pure kernels and their variables

A pure kernel's tasks run after their call, on the workers. A model that wrote none of the code found two ways in which they then differed from one machine.

- `np.seterr(all="raise")` belongs to the thread that sets it. On a worker, `1 / x` gave `inf` where the sequential run took the kernel's `except` branch.
- A kernel that read a global `dt`, which the loop changed, saw whatever `dt` was when the task ran. That breaks the promise that `pure=True` makes, but the run completed with other values.

## The error state

Each call now copies the thread's context variables and NumPy's error state, and its tasks run under them. NumPy 2 keeps that state in a context variable, so the first
would do for it, and it also carries `decimal`'s precision. NumPy 1 needs the second. Only NumPy 2 was tested. A node that skips a single call copies nothing.

## The variables

| option | outcome |
| --- | --- |
| Refuse any change after the kernel's first call | The same verdict on every layout, but it refuses a script that changes `dt` after `flow.read` has waited for all the tasks. Such scripts work today |
| Make `flow.read` wait for all pure tasks, and refuse changes between a call and the next read | Also the same verdict everywhere, but it removes the overlap for which pure kernels exist |
| Give each call a copy of the kernel's globals | No refusal at all. It would have to follow closures, objects and modules, and copy arrays |
| **Digest the variables at the call, and compare before and after each task** | Chosen. It refuses exactly the runs in which a task could have seen another value |

The price is that the verdict depends on timing. A script that breaks the rule can pass with the right result, and be refused on another day, for instance when a restarted node races past
reads whose values it knows. It is never wrong.

The tasks already digested their variables before and after, so only the call's digest is new.

The first idea for telling the script's changes from a task's own cache was timing: a change during a task is the task's. That is wrong here, since the script runs while the tasks do, and nearly
every change of its would have been excused. So the code decides. A new object is the tasks' doing if their code assigns that name, and a change in place is if the script never names the variable.

## Large arrays

Arrays over 256 KiB are digested around only some tasks, so the rule above doesn't cover them.

| option | outcome |
| --- | --- |
| Digest at the first call and at the flow's end | A rain field that went from dry to wet and back gave a wrong result |
| Also at every few calls, within 0.5 ms a call | It missed a brief change to an array of over 4 MiB, and any change that was undone before the next call. 5,000 calls with 40 MB took 6.0 s of CPU for 2.7 |
| At every call, and around every task | Not built. A kernel that copies one slice of a large array would pay for all of it three times |
| Make the array read-only | Not built. Earlier views would still write to it, and Cython and Numba functions with fixed signatures refuse such an array |
| **Run the kernel's tasks at their call, if the script names the array** | Chosen. Nothing is digested and nothing is refused. The kernel loses its node's other workers |

An array that only tasks name leaves the kernel pure. If a variable becomes large later, the call that finds that out has already chosen to wait, so its tasks compare all of it.

## Three refusals of correct scripts

| script | cause | fix |
| --- | --- | --- |
| a kernel runs `ledgerline run flood` | The inner command inherited `LEDGERLINE_NODE`, and took itself for a node | A command that a run's program starts drops every `LEDGERLINE_` variable but the five that users set. A list of variables to drop would miss the next new one |
| `breakpoint()` in a kernel | pdb keeps the variables of the last frame that it showed, which looked like a kept view of a tile | Before that verdict, debuggers are made to let go. To excuse the view would leave them pointing at freed memory |
| a NetCDF-4 file through xarray | Its locks have random names, which differ between nodes | A lock counts as holding no data |

## What is outside the promises

Four expected-to-fail tests went: a C library's handle, a late `jitclass` object, a C global, and a differing value that only saved tasks had used. Each is state that a kernel uses
without declaring it. Three rounds of checks did not close that, so the README states it as a limit, and `verify --recompute` finds it.
