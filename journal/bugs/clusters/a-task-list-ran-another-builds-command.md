# A task list ran another build's command after an upgrade

**Found by** a model testing clusters. A task list that was under way failed with "frame of version 9" after an upgrade between two builds of 0.6.1.

**Cause.** The agents ran a list with their own executable only if its release had another number. Otherwise they ran the submitter's, which spoke an older protocol.

**Fix.** They always use their own. A list's result does not depend on the build.

**Test.** `a_task_list_from_another_build_of_this_release_is_run_by_the_agents_own`.
