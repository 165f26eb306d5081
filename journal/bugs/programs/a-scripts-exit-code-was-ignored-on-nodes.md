# A script's exit code after its flow was ignored on nodes

Found by a model testing the clients. A script whose flow was in a loop called `sys.exit(1)` afterwards, and the run completed.

**Cause.** A node delivers from an exit handler, and Python tells those no exit code.

**Fix.** Once the flow has ended, the outermost frame is traced for a `SystemExit`. It counts unless that frame went on to return. A wrapper around `sys.exit` would have missed `raise SystemExit`.

**Test:** `test_a_scripts_exit_code_after_its_flow_counts_on_nodes`.
