# A restored sole voter led beside the real one

**Found by** a model testing the operator's tools. Under `--voters 1`, a former voter that was put back served a revoked user, and had later runs' saves deleted.

**Cause.** To spare a sole voter the wait for silent agents, `--join` was dropped from its seeds, so those that did answer were not asked either.

**The first fix.** They were hints: asked, but not waited for. So were the voters that they know of, since an agent that has never voted has no log to show. The test is
`a_sole_voter_from_before_the_vote_moved_follows_the_real_leader`.

**The second fix.** A sole voter that was put back while no other agent answered still led. Now it waits for all of `--join`, as any voter does whom no other can vouch for.
`a_former_sole_voter_that_is_put_back_waits_for_the_agents_that_it_joins` failed before.

**Cost.** After a reboot of the voter, a dead machine in `--join` means a wait for `--trust-disk`. A restart of the agent alone waits for nobody.
It also waits for [a machine that has left](sole-voter-waits-for-a-machine-that-left.md).

**The third fix.** A model testing the operator's tools found that it still led if the names in `--join` didn't resolve at its start, as when DNS is not up yet after a power cut. A confirmed run and a revocation
were gone, and two leaders stayed once the others were back. The agent resolved each name once, and dropped one that failed. Now such a name counts as a silent seed, and is looked up again. Refusing to start would have stopped
every sole voter with one outdated name, even after a mere restart of its agent. The tests are `a_restored_sole_voter_waits_for_names_that_dont_resolve` and `a_sole_voter_in_doubt_leads_once_the_names_of_its_join_resolve`.

**The fourth fix.** Reading that code showed the same mistake twice more. The agents of `--join` were asked for their voters only once, so one that came up later was never asked. And a voter that they named was not waited for.
Now each member's answer names the voters that its machine last heard of, and those that a seed names count as seeds. We had feared that this would hang a voter whose own address has changed, but a member's stored address is
already excused once that member answers. The test is `a_restored_sole_voter_waits_for_a_voter_that_an_agent_of_its_join_has_heard_of`.

At first the voters of any answer were waited for. A model testing that found that a machine outside `--join`, which had long been off, then stopped the cluster after a power cut. Such voters are now only asked:
`a_sole_voter_waits_for_no_voter_that_only_a_machine_outside_its_join_remembers`.

**Their cost.** After a reboot, an outdated name in `--join` means a wait. So does an agent of `--join` that has been off since the vote was on a machine that is now gone. The log names what is missing, and `--trust-disk` ends either wait.
A member's answer has one more field, within this release's wire version.

**What stays.** It still leads if `--join` is empty, or if all of those answer and none has heard that the vote moved. Its disk and all answers are then those of an ordinary reboot, so no rule can tell.
