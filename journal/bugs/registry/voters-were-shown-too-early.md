# New voters were shown before they could outvote the old ones

**How we knew.** Two tests failed in one CI run, after passing on the machine that built them. Each waited until `cluster status`
showed five voters, and then killed a minority: the leader in one, two followers in the other. No leader came in 300 s.
The agents' logs of that run were not kept.

**A wrong guess.** The search for a leader had just been given a back-off, so we suspected that first. Its longest pause is a second.

**The cause.** A change of voters has a middle step, in which the registry needs a majority of the old voters and one of the new.
`cluster status` showed the old and the new together. So a cluster that was going from one voter to five showed five while it
still needed its founder. `cluster up` and `cluster slurm` wait for that count, and so said too early that the cluster was ready.
The same list decided "any one zone may go". The step lasts two syncs, which are milliseconds unless the disk is busy.
Nothing was lost: the registry goes on when the dead machine returns.

**Shown by** making every sync take 0.3 s, and killing the founder as soon as `cluster up` was ready. Three of four clusters
stayed without a leader before the fix, and none of four after it.

**The rule.** The group reports each set of machines of which it needs a majority, from the last committed membership to the
newest. A machine is shown as a voter if it is in the oldest set. A zone may go only if every set keeps its majority. A drained
machine is needed until its removal is committed. The two tests are unchanged.

## A third failure in the same run

`test_a_paused_node_is_replaced_and_does_not_live_on` found the paused node's process id alive after the node had been replaced
and a save had committed. We could not repeat it, and did not prove its cause. A successor on the same machine waits for
the old process's death. One on another machine does not, and the kill goes through a supervisor, which a busy machine could starve. Or else: `/proc/ID` also answers for a thread of another process, and the suites
start thousands of threads, with only 32,768 ids to go round, so the id may have been used again.
The test now holds a pidfd, which can't pass to another process, and prints the process's status if it fails.
The other tests' `is_alive` no longer counts a stranger's thread.

## Other tests that failed once, under loads of 100 to 1,000

| test | cause | change |
| --- | --- | --- |
| `a_restarted_nodes_mark_is_not_shown…` | shown by its log: lines of progress fell into the middle of the long line | the test leaves those out |
| `with_most_voters_silent…` | likely: `ps` was answered before the agents had acted on SIGSTOP | it waits until they have stopped |
| `test_a_machine_is_lost_during_a_save` | its record shows a save that committed and was never called saved. So the backup froze with a probe unanswered, and no save starts then | it thaws the backup and freezes it again |
| `fetch_gets_what_is_ready…` | not proved. `cluster salvage` called an export lost just after a fetch had got it whole. Salvage chose one copy of each early part and passed over any that it then could not open, as when a live agent deletes a spare copy | salvage tries every copy. No test forces that race |
| `a_cancelled_runs_saves_outlast_the_loss_of_both…` | shown by its log: the two machines also held the inputs, and `resume` came before the second loss was known. The run waited, failed with the right advice, and kept its save | the test resumes once the loss is known, and `resume` then sends the inputs |
| `test_floods_whose_inputs_rot…` | the judge wanted a tile's name from a run that had stalled for an input | for those floods it accepts the file's name |
