# A restored sole voter led beside the real one

**Found by** a model testing the operator's tools. Under `--voters 1`, a former voter that was put back served a revoked user, and had later runs' saves deleted.

**Cause.** To spare a sole voter the wait for silent agents, `--join` was dropped from its seeds, so those that did answer were not asked either.

**Fix.** They are hints: asked, but not waited for. So are the voters that they know of, since an agent that has never voted has no log to show. The test is
`a_sole_voter_from_before_the_vote_moved_follows_the_real_leader`.

A sole voter that is put back while no other agent answers still leads. Waiting would make every reboot depend on all of `--join`.
