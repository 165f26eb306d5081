# An exit handler that called `_exit(0)` failed the run

Found by a model testing earlier fixes. 0.6.0 completed such a run.

**Cause.** A node delivers from the last exit handler, and `_exit` cuts that off.

**Fix.** The C library has its own `_exit` and `_Exit`. They run the last handler first, but only if `exit` is under way in the process that closed the flow. So a forked child, or a signal's handler during the run, ends at once as before.
On a node, Python's `os._exit` likewise closes a flow that has ended.

| instead | why not |
| --- | --- |
| Deliver first, as 0.6.0 did | The program's own files are cut short |
| Run the handlers in a forked child | It lacks the threads that they may join |

**Tests:** `test_an_exit_handler_may_end_the_process_with_its_own_code`, and the sudden exit in `test_a_script_ends_as_if_its_functions_returned`.
