# An exit code that the block returned was dropped

Found by a model testing the clients. With `return 1` in the flow's block under `sys.exit(main())`, the run was complete, and replaced the last good results.

**Cause.** The end of the block raised `SystemExit`, before the function could return.

**Fix.** [The functions now return](../../how-a-script-ends.md), and their result reaches `sys.exit`.

**Test:** `test_an_exit_code_that_the_block_returns_counts`.
