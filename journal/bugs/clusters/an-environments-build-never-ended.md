# An environment's build never ended

**Found by** a model reading the journal. Nothing timed a build, so a package whose build hangs kept its run in `starting` for ever.

**Fix.** Each step gets an hour, or `LEDGERLINE_BUILD_SECONDS`. The run then fails with the machine's name and pip's last lines. `--stall-timeout` is far too short for a
compilation, and a check for idle processes would miss a build that polls.

**Test.** `test_a_build_that_never_ends_fails_the_run`.
