# How a script ends

The manual of 0.6.0 says that a script ends with its flow's block. Scripts rely on that: they plot there when they run alone. But what surrounds the block must still end well.

**The rule:** the script ends as if each function round the flow returned, at the first statement that does more than assign, print or signal. If nothing has yet to end, that is the first of any kind.
If clean-up or a thread is seen to miss a skipped statement, the run is refused.

So the statements that run are a beginning of what plain Python runs, and none of them opens a file.

| option | what it gets wrong |
| --- | --- |
| Deliver inside the block, as 0.6.0 did on nodes | No file is closed, nothing commits, and threads are cut off |
| Raise `SystemExit`, as 0.6.0 did sequentially | A `with` block or a bare `except` takes it for a failure, and deletes good output |
| Always go on to the script's end | Scripts that load their results there fail, or read those of an earlier run. Every node plots |
| Go on until no block or thread is left | The same, for any script whose `main` runs in a temporary folder or beside a monitor |
| Do that, and halt at a look at the results | Compiled libraries open files unseen. The clean-up is lost |
| Return at once, and run no later statement | `ok = True` and `stop.set()` are missed, so the most ordinary scripts would be refused |
| Return, but guess: go on as far as a statement that seems to stop a thread, and assign flags that were skipped | It was built. Statements on the way read an earlier run's results, and a flag was either untrue or missed |
| Refuse every skipped statement inside a block | `with TemporaryDirectory(): main()` could not plot when it runs alone |
| **Go on only through harmless statements, return, and refuse what is missed** | chosen |

Harmless calls are known by one list of names, and a function of the same file by its body. Any other name ends the script, so a gap in the list gives a refusal and never a stale read.

**Its price.** A script that does other work before it stops its thread or commits is refused, though that work may be innocent. So is one whose `finally` reads a skipped variable, even to no harm.
A flag that only a called function or an `__exit__` reads is not seen to be missed: those find what a `return` would have left.

## How the frames return

Python jumps only to the start of a line, and a function's end has none. Bytecode differs between the Pythons that one wheel serves. So the frames are traced, and the first skipped statement raises a private `SystemExit`.
The trace raises it again at each `except` clause, clears it from `sys.exc_info()`, and gives each `__exit__` that is written in Python three `None`s.
Python drops a trace function that raises, so a finalizer on that function sets the trace again.

A compiled `__exit__` does see the exception. SQLite's would roll back, which is why an open transaction is refused.

## What models testing it found

| how it showed | fix |
| --- | --- |
| `sys.exit(main(parse_args()))` dropped a returned code | Only a call that takes the function's result ends the script |
| A `sys.stdout` that copies to a log failed a sequential run, once the log was closed | Python gets its own stream back |
| A daemon thread printed a `NameError` | Its errors are dropped once the script has ended |
| `with connect():` rolled back, since the check went by names | Such an item may be any connection whose `__exit__` is held. Python 3.14 holds none, so there it may be any |
| The script's own method `close` copied an earlier run's result | The file's methods are judged by their bodies too, those of the object's own class if it is at hand |
| A comprehension's variable passed for one that a `finally` reads | Only the statement's own scope counts |
| An executor's task waited for ever for `stop.set()` | Its thread keeps the script going, like any other |
| A `finally` joins a thread whose stop was skipped, and hangs | Open. A minute's limit on clean-up would also fail a writer that is only slow |
| A daemon's `queue.join()` is skipped | [The script now goes on for daemons](one-script-in-every-way.md#a-daemon-thread-was-cut-off), though it then hangs at the `join` of a viewer that never ends |
| [Three faults of the guesses](bugs/programs/guesses-at-a-scripts-end.md) | The rule above |
