# A pool hung if a thread was reading a result

Found by a model testing the Python client.

`ll.flood.run` never returned in a worker that was forked while a thread read `result.volume`.

**Cause.** Python 3.11's `cached_property` has one lock for the whole class, and it was held over the fetch.

**Fix.** A descriptor with no lock.

**Cost.** Two threads may both read one file.

**Test.** `test_a_fork_takes_no_lock_from_a_thread_that_reads_a_result`.
