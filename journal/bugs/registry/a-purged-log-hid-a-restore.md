# A purged log hid a restore from a client

**Found by** a model testing clusters. A restored registry had given a run's number to another. After any `rm` there, the first run's client was not told, and got the other's results.

**Cause.** The leader looked for the client's confirmed entry in its log, and an `rm` purges that.

**Fix.** The state now comes with each leader's first index, which says who wrote any entry. It follows the state in a snapshot, so older snapshots open as they are, and
know their leaders from their end on. It costs about 25 bytes for each election.

**Test.** `a_loss_is_told_although_the_log_has_been_purged_since`.
