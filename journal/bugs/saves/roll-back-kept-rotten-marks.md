# A roll-back compared the sound walk with the rotten one

*Superseded in part by [lines-without-guesses](../../lines-without-guesses.md), which deals with what this page leaves open.*

**Found by** a model testing [the fix for rot on a lost machine](rot-on-a-lost-machine.md). In a program with an adaptive step, the roll-back failed the run with "the nodes walk different lists". No release has it.

**Cause.** The coordinator kept the walk's hashes and the program's values that nodes had reported from the work that it undid.

**Fix.** When a machine can't vouch for its inputs, the hashes are forgotten. Each node still checks the one in its save. The values go back to those that were known when the last committed save was
announced, which that save's check of the inputs covers. Forgetting all of them would have let a value pass that differs from the one that the saved work used.

**Tests.** `work_that_nobody_vouches_for_is_not_compared_with_its_repeat` failed before. `a_value_from_before_the_save_is_still_compared_after_a_loss` guards the other side.

**What stays.** Another tester found that lines which were printed from the rot stay in the log, before their sound repeats. The roll-back's note now says that this can be. A line that `wait` has shown can't be
taken back, and to hold lines until a save vouches for them would delay them by up to ten minutes. Dropping them from the stored log alone was not tried. `known_issue_a_line_that_came_of_undone_rot_leaves_the_log` shows it.
