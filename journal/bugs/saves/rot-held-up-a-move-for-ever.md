# A copy that could not be made held up a move for ever

**Found by** the simulator, in 2 of 195,000 fresh seeds with `--focus disks`. In one, a node had to leave a machine without cores. In the other, a reshard had to spread over two machines first. Both runs hung in silence.

**Cause.** A move waits until the save has all its copies. An owner whose own copy has rotted can't make them, and mends that with its next save. But no save was possible before the move.

**Fix.** A move waits for at most `--stall-timeout`. The folder that a node leaves stays until the next commit, so the move takes no copy away for good.

Three more seeds went on from zero after a lost record. A part without tasks had lost both its copies, and such a part is not made again. That is the documented limit of a search. My stricter check of repairs had
made the simulator forget those losses.

**Test.** `copies_that_are_never_made_hold_up_a_move_only_for_the_stall_timeout`, which failed before.

**Later.** Another seed showed that this is too long. A run with three copies was on two machines, so it could not save, and the move to the third waited 90 s for a copy whose owner had said again and again that its disk was damaged.
If the run can't save and only such copies are lacking, the move now waits for 5 s. The test is `an_owner_that_says_its_own_copy_is_damaged_holds_up_a_needed_move_only_briefly`.
