# A pure task saw a passing value

Found by a model that read the journal's admissions. A script changed a variable and put it back while one pure task ran. The task used the passing value, with exit code 0. A script that changed it for good passed or failed by timing.

**Cause.** [Variables were compared](../../pure-kernels-and-their-variables.md) only before and after a task.

**Fix.** Tasks outlast their call only if all their variables are constants: values that can't change in place, under names that the block, its callers and the script's functions don't assign.
Any other call waits for its tasks. So such a script now gets the sequential result, where it used to be refused. The comparison stays, for an assignment that no source shows, as through `vars(settings).update`.

| instead | why not |
| --- | --- |
| Copy the variables for each call | It would have to follow closures, objects and modules |
| Watch the dicts that hold them | Python 3.11 can't, and cells and arrays are no dicts |

**Cost.** Single calls of such a kernel no longer overlap. A `map` or a sweep still has all workers.

**Tests:** `test_a_task_sees_no_change_that_is_undone_while_it_runs`. Two tests that asked for a refusal now ask for the right result, and `test_a_change_that_no_source_shows_fails_the_run` keeps the refusal.
