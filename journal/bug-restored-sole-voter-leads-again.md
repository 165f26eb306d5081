# A restored sole voter led beside the real one

**Found by** a model testing the operator's tools. Under `--voters 1`, a former voter that was put back served a revoked user, and had later runs' saves deleted.

**Cause.** To spare a sole voter the wait for silent agents, `--join` was dropped from its seeds, so those that did answer were not asked either.

**The first fix.** They were hints: asked, but not waited for. So were the voters that they know of, since an agent that has never voted has no log to show. The test is
`a_sole_voter_from_before_the_vote_moved_follows_the_real_leader`.

**The second fix.** A sole voter that was put back while no other agent answered still led. Now it waits for all of `--join`, as any voter does whom no other can vouch for.
`a_former_sole_voter_that_is_put_back_waits_for_the_agents_that_it_joins` failed before.

**Cost.** After a reboot of the voter, a dead machine in `--join` means a wait for `--trust-disk`. A restart of the agent alone waits for nobody.

**What stays.** It still leads if `--join` is empty, or if all of those answer and every machine with a later log is silent. To wait for the voters that they have only heard of would hang a voter whose own
address has changed, and would still miss a move that they never heard of. In that last case its disk and all answers are those of an ordinary reboot, so no rule can tell.
