# How a script ends

The manual says that a script ends with its flow's block. Scripts rely on that: they plot there when they run alone. But what surrounds the block must still end well.

**The rule:** the script ends as if each function round the flow returned there.

| option | against it |
| --- | --- |
| Deliver inside the block, as 0.6.0 did | No file is closed, and nothing commits |
| Raise `SystemExit` | A `with` block or a bare `except` takes it for a failure, and deletes good output. Each special case for that left another open |
| Always go on to the script's end | Scripts that load their results there would fail, and every node would plot |
| Go on until no `with` or `try` is left round the flow | The same, for any script whose `main` runs in a temporary folder or under a timer |
| Make the frames return by a jump | Python jumps only to the start of a line, and a function's end has none |
| Overwrite the frames' bytecode | One wheel serves all Pythons from 3.11, and their bytecode differs |
| **Trace the frames** | chosen |

Clean-up runs by itself. The first later statement raises a private `SystemExit`. The trace raises it again at each `except` clause, and gives each `__exit__` that is written in Python three `None`s.
Python drops a trace function that raises, so a finalizer on that function sets the trace again.

Two things can't be ended like that. A compiled `__exit__`, as SQLite's, would see the exception and roll back. And a thread may need the later statements to feed or stop it. So the script stops at the first
later statement at which neither is pending. A compiled `__exit__` of an object with no `commit` still sees the exception, if later statements are skipped inside its block.

The tests in `test_own_files.py` pass on Python 3.11, 3.12 and 3.14.

## What a model testing it found

| how it showed | fix |
| --- | --- |
| A `finally` stopped a monitor's thread, so the statements before it ran, and copied an earlier run's result | The script goes on only as far as statements that seem to signal a thread. That is judged by names. Those before such a statement still run |
| An uncommitted connection in no `with` block kept the script going | Only the blocks round the flow count |
| `sys.exit(main(parse_args()))` dropped a returned code | Only a call that takes the function's result counts |
| A `finally` deleted good output, since `ok = True` was skipped | Such constants are assigned, if only prints are skipped before them. At first all were, and a `finally` then deleted a file that a skipped line was to archive |
| A later statement caught a missing file's error itself, and still ended the script | That no longer counts as missing the results |
| A `sys.stdout` that copies to a log failed a sequential run, once the log was closed | Python gets its own stream back |
| A daemon thread printed a `NameError` | Its errors are dropped once the script has ended |

A `finally` that asks `sys.exc_info()` still finds the exit.
