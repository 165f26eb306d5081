# A pure kernel saw a later state of a `local`, or a later working folder

Found by a model testing the clients. The script loaded a case into an `ll.local` between calls, or changed its folder. Nodes gave 20 for 10, with exit code 0.
A script that gave its settings' name to a new object, or deleted it, was refused.

**Cause.** A `local` counted as a constant, and the folder as nothing. Of `settings.rain`, only the last name was looked for among those that the script assigns.

**Fix.** In all three cases [a call waits for its tasks](pure-kernels-saw-later-values.md), also if the `local` is an argument.

**Cost.** Single calls of such kernels no longer overlap. A `map` still uses all workers.

**Tests:** three more cases of `test_a_task_sees_no_later_value_of_a_variable_that_the_script_changes`, and `test_a_task_sees_no_later_state_of_a_local_that_it_is_given`.
