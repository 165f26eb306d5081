# An interrupted `submit` had no token

Found by a model testing the Python client.

In 13 of 69 interruptions the run was queued, the exception had no `.token`, and the dict's hidden files stayed.

**Cause.** The guard covered the call, and not the clean-up after it.

**Fix.** It covers both, and an interrupted clean-up is done again.

**Cost.** None.

**Test.** `test_an_interruption_of_the_clean_up_gives_the_token_and_leaves_no_file`.
