# A copy that could not be made held up a move for ever

**Found by** the simulator, in 2 of 195,000 fresh seeds with `--focus disks`. In one, a node had to leave a machine without cores. In the other, a reshard had to spread over two machines first. Both runs hung in silence.

**Cause.** A move waits until the save has all its copies. An owner whose own copy has rotted can't make them, and mends that with its next save. But no save was possible before the move.

**Fix.** A move waits for at most `--stall-timeout`. The folder that a node leaves stays until the next commit, so the move takes no copy away for good.

Three more seeds went on from zero after a lost record. A part without tasks had lost both its copies, and such a part is not made again. That is the documented limit of a search. My stricter check of repairs had
made the simulator forget those losses.

**Test.** `copies_that_are_never_made_hold_up_a_move_only_for_the_stall_timeout`, which failed before.
