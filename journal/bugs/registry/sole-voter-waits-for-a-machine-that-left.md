# A sole voter waits for a machine that has left

**Found by** a model testing [the fix for restored sole voters](restored-sole-voter-leads-again.md), which caused it. After each reboot, the voter waits for a machine that has left the cluster, until that is taken out of `--join`.

**The fix that we rejected.** The voter's own log says who has left, so it could skip those. But that log is the very thing in doubt. After an image was taken, the machine may have come back and taken the vote,
while the other agents were off. The image and every answer are then exactly those of a plain reboot, so asking the others doesn't help either. Skipping the machine would lose what it confirmed.
`a_restored_sole_voter_waits_for_a_machine_that_had_left_and_has_since_taken_its_vote` builds that history, which any fix must pass.

Never giving the vote to a machine that has come back would not do either: a machine of another name may have its address, and a drain of the voter could then never end.

**It stays,** since only the admin knows that the machine has not come back. `cluster leave` now says to take it out of `--join`, as the manual and the waiting agent's log do.
`known_issue_a_sole_voter_waits_for_no_machine_that_has_left` shows the wait.
