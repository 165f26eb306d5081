# A run whose number was given out again never started

**Found by** a model testing the operator's tools. After the voters were restored, the next run stayed `starting` on an agent that had gone on running.

**Cause.** An agent ignored openings of any number that it had ever closed, to guard against late orders.

**Fix.** Orders are late only within a session, and a restored registry means a new one, so the numbers are forgotten then. A new opening waits for the old run's tidying.
The test is `a_number_that_a_restored_registry_gives_out_again_runs_on_an_agent_that_has_closed_it`.
