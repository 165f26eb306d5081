# Two `cluster up` at once could pick one port

**Found by** a model that started many test clusters together. Two of about 36 hung, and any test of a standing cluster could fail that way.

**Cause.** The command tried each port by listening on it, and closed it again long before the agent listened. Under Slurm, and in the tests' own harness, it was the same.

**Fix.** The chooser keeps the port bound, without listening, for as long as it lives. It binds without `SO_REUSEADDR`, so that fails if anything has the port, and sets the
option afterwards, so that the agent can listen beside it. That also keeps the port while an agent is down. A lock file would have bound only those who know of it.

**Test.** `a_reserved_port_takes_listeners_in_turn_and_no_other_reservation` holds the kernel to that. The race itself has no test, as it can't be forced.
