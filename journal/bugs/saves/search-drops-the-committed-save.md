# A search gave up the committed save for good

Found by the simulator, as seed 9300833665 with `--focus disks` in 0.4.0. The committed save of 15 tasks could not be restored, so the search
took one of 22 that had never committed. That rotted in turn. The copies of the first added up to a whole by then, but the run stopped.

A save that was found with all its copies raised the floor as if it had committed, and only saves of at least as many tasks got a second try.
Now the floor rises only by a commit or a confirmation, and every save above it gets its second try. The old rule had a purpose: such a save may
have been called saved under a lost record. So it is given up only if too few machines are away to hide its copies.

Tests: `the_committed_save_is_still_used_if_a_later_one_that_the_search_took_has_rotted` and
`a_search_returns_to_the_committed_save_that_it_had_given_up_for_a_later_one`. It costs nothing.
