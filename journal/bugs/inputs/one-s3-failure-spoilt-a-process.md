# One failure of S3 spoilt a process, and renewed keys were ignored

Found by a model testing the Python client.

After one 503, or one `s3://` path in `ll.flood.run`, every later flood of the process was refused with the old error, also one with no file. Keys that were renewed in `os.environ` were never used.

**Cause.** The first failed listing, and each bucket's client, were kept for the life of the process.

**Fix.** Both belong to one call. See [one call, one view](../../one-call-one-view-of-s3.md).

**Cost.** A new connection for each call.

**Test.** `test_a_refusal_fails_only_its_own_call_and_new_keys_are_used`.
