# The deputy of a killed launcher could not keep a job's results

**Found by** a model testing the operator's tools, in two ways. Another job of the same user swept the dead launcher's folder, with the credentials that the deputy still needed.
And if the agent on the launcher's machine had crashed earlier, there was no deputy.

**Causes.** Only the launcher locked that folder. A task ended with its agent.

**Fix.** The deputy shares the lock from its start. It outlasts its agent for as long as another is up, and holds the agent's port, by which the other tasks know to stay.

**Test.** `the_deputy_of_a_killed_launcher_outlasts_its_own_agent_and_another_commands_sweep`.
