# A pure kernel saw a value that the script set later, under another name

Found by a model testing the languages. A kernel read `config["solver"]["dt"]`, and the script set `solver["dt"]`. Nodes gave 400 for 210, with exit code 0. An interpolator's array and a generator did the same.

**Cause.** The change was seen, and excused as a task's cache, since the script didn't name the variable. [That rule](../../pure-kernels-and-their-variables.md) needed proof of who made a change, and had only a guess.

**Fix.** No change is excused. Where a change might be a task's, or the value is too large to compare, the call waits for its tasks, so the script can't change anything meanwhile.

| instead | why not |
| --- | --- |
| Refuse every change | It refuses caches, which the manual allows |
| Refuse unless the kernel's code stores into the variable | Aliases and libraries hide stores, so sound scripts would fail |
| Run such tasks on the script's thread | The calibration example would lose all workers but one. A waiting `map` keeps them |

**Cost.** Calls of a kernel that reads a writable array no longer overlap with each other, unless the array is small and the script names it. A read-only array restores that. It was not measured.

**Tests:** `test_a_task_sees_the_value_of_its_call_under_any_name`, in eight ways. Two older tests changed. A new large array now gives the right result and no refusal, and tasks with a cache can't be held back past their call.

**What stays.** A small variable that the script changes and puts back while one task runs is not noticed. Only a wait at every call would close that, which is what `pure=True` is there to avoid. It is a known issue.

A model testing the fix found three more ways: an object that a `functools.cache` returns, a `ctypes` pointer, and an older view of a large read-only array. Calls now wait for those too, for the last only if the script names the array or the view.
