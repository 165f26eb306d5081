# A forked client hung on S3

Found by a model testing the Python client.

After a `submit` with an input in S3, a forked worker's `submit` never returned.

**Cause.** The requests went to a static runtime, whose threads a fork doesn't copy.

**Fix.** Each call has its own, which starts at its first request. See [one call, one view](../../one-call-one-view-of-s3.md).

**Cost.** Two threads are started for each call that uses S3.

**Test.** `test_a_forked_worker_reads_too`.
