# `cluster up` could not start a restored folder

**Found by** a model testing the operator's tools. It came with [witnesses](../../witnesses.md).

**Cause.** The launcher's own client remembered later work, and so stopped the registry. The agents' logs asked for `--trust-disk`, which `cluster up` did not have.

**Fix.** It has that flag, and its error names it. The launcher then forgets what it knew, and passes the flag to its agents.

**Test.** `a_stand_in_that_is_put_back_starts_with_the_flag_that_its_error_names`.
