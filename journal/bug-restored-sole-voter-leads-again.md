# A restored sole voter led beside the real one

**Found by** a model testing the operator's tools. Under `--voters 1`, a former voter that was put back served a revoked user, and had later runs' saves deleted.

**Cause.** To spare a sole voter the wait for silent agents, `--join` was dropped from its seeds, so those that did answer were not asked either.

**The first fix.** They were hints: asked, but not waited for. So were the voters that they know of, since an agent that has never voted has no log to show. The test is
`a_sole_voter_from_before_the_vote_moved_follows_the_real_leader`.

**The second fix.** A sole voter that was put back while no other agent answered still led. Now it waits for all of `--join` whose names resolve, as any voter does whom no other can vouch for.
`a_former_sole_voter_that_is_put_back_waits_for_the_agents_that_it_joins` failed before.

**Cost.** After a reboot of the voter, a dead machine in `--join` means a wait for `--trust-disk`. A restart of the agent alone waits for nobody.
It also waits for a machine that has left cleanly, at every reboot, which it did not before the second fix. The manual and the log now say to take that machine out of `--join`.
`known_issue_a_sole_voter_waits_for_no_machine_that_has_left` shows the wait. We have not tried to remove it.

**What stays.** It still leads if `--join` is empty, or if all of those answer and every machine with a later log is silent. To wait for the voters that they have only heard of would hang a voter whose own
address has changed, and would still miss a move that they never heard of. In that last case its disk and all answers are those of an ordinary reboot, so no rule can tell.

**A gap that is open.** A model testing the operator's tools found that it also leads if the names in `--join` don't resolve at its start, as when DNS is not up yet after a power cut. A confirmed run and a revocation
were gone, and two leaders stayed once the others were back. The agent resolves each name once, and drops one that fails. Addresses in `--join` avoid this.
`known_issue_a_restored_sole_voter_waits_for_names_that_dont_resolve` shows it.

No fix was tried. Refusing to start would stop every sole voter with one outdated name, even after a mere restart of its agent. The right fix counts such a name as a silent seed and resolves it again, but the
registry's seeds are addresses that are fixed when it opens.
