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
and a save had committed. We could not repeat it, and did not prove its cause. The host sends SIGKILL before any successor
starts, and we found no path around that. But `/proc/ID` also answers for a thread of another process, and the suites
start thousands of threads, with only 32,768 ids to go round, so the id may have been used again.
The test now holds a pidfd, which can't pass to another process, and prints the process's status if it fails.
The other tests' `is_alive` no longer counts a stranger's thread.
