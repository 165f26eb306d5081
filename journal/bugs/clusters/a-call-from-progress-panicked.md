# A call from `progress` or a signal's handler panicked

Found by a model testing the Python client.

`run.cancel()` during a wait raised a panic that `except Exception` missed, and the run went on.

**Cause.** Python's code ran inside the call's runtime, where no second one can start.

**Fix.** The runtime has a thread of its own. The caller's thread only takes its news and handles signals.

**Cost.** One more thread for each call.

**Test.** `test_a_progress_function_or_a_signals_handler_may_call_the_cluster`.
