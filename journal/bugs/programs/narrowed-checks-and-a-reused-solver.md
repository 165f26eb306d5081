# Three narrowed checks passed wrong results, and a reused solver was refused

Found by a model testing the fixes to the Python client. The first and the last were regressions from 0.4.0. The tests are in `python/tests/test_look_alikes.py`.

| how it showed | cause | fix |
| --- | --- | --- |
| A stale cache passed if it was called with a keyword, or was `typed` | The mark and the types in its keys had no name that nodes share | They have one |
| An argument's class attribute passed if it was called `base` or `size` | All members with an array's names were left out | Only methods are, [until a task calls them](code-in-arguments-and-subclasses.md) |
| A Numba function with an `objmode` block had nothing compared | The whole function was left out | Only the block's lines are |
| A `scipy.integrate.ode` that each task starts anew "can't be undone" | Its trial needs a copy, and a lambda can't be pickled | The copy shares the object's functions |

`copy.deepcopy` would share functions too. But it would make a live copy of every library's object that a kernel reads, whose clean-up might free the original's handle. A pickle is loaded only for a trial.
