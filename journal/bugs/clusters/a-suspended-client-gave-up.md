# A suspended client gave up as it woke

**Found by** a model testing the operator's tools. A Slurm job that was suspended for over 60 s failed as it woke, and its cluster went with it.

**Cause.** `--patience` was one timer, which ran on during the client's own pause.

**Fix.** It is counted in steps of 0.1 s, as the leader and the watchdog count theirs.

**Test.** `a_pause_of_the_clients_own_process_uses_up_no_patience`.
