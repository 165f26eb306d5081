# A value that differed only in the last saved calls passed a resume

A known issue, shown by a model testing the Python client.

**How it showed.** A kernel read `rain`, whose last value came from a file that changed during a stop. The resumed run completed with the old value in its tiles.
Writing the test found a wider form: if a variable had been constant before the stop, every change after its 1st, 9th or 65th call passed, up to the next of those.

**Cause.** Nodes noted a variable's running digest at fixed counts of calls, so that a later start would note the same ones. A save's last calls lay beyond the last count.

**Fix.** Before a task, its node notes the digest after the latest call, in place of the last such note. A later start reads from its save which calls have a digest, and
notes its own after each. `crates/python/src/trail.rs` has both. The earlier guess, that a node would have to be told the digest of every call, was wrong: one is enough, as it covers all before it.

**Test:** `test_so_is_one_that_differs_only_in_the_last_saved_calls` in `python/tests/test_restarts.py`.

**Cost.** 16 bytes for each variable, node and start in a manifest, and one lock for each variable at a call and at a task. The format is the same.
