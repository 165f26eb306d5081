# A choice was made twice

Found by a model testing users' programs.

A program proposed its machine's free memory to `flow.choose`. Node 0 was killed before the first save, and three tiles with the same tasks ended with 16,962,633,000 and 17,017,409,400. The exit code was 0, and `verify` passed.
Another was resumed on two nodes in place of three, chose anew, and kept the exports of both choices, which added up to 1,200 for 600.

**Cause.** A choice was an ordinary task. Until a save had it, it was run again with whatever the new process proposed, and no walk's hash covered the value.

**Fix.** [The run's record has the value](../../recorded-choices.md) before the task writes it, and the nodes compare it.

**Tests.** `a_restarted_node_gets_the_choice_that_the_others_have`, `a_choice_that_no_save_has_holds_on_other_nodes` and `a_proposal_that_differs_after_a_restart_fails_the_run`.
