# A machine that had left came back

**Found by** a model testing the operator's tools. Its `registry` folder was a mount point. After `cluster leave`, the agent exited with 1, and systemd started it again.

**Cause.** A leaver deletes its registry, and the error for the folder itself became the agent's. **Fix.** It is only logged. The files inside are gone by then.

**Test.** `an_agent_that_has_left_ends_well_although_its_registry_is_a_mount`.
