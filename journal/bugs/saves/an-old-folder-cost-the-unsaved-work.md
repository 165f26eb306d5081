# A returning machine's old folder cost the unsaved work

**Found by** a model that was fixing recovery.

**How it showed.** A machine is lost, and the run saves without it. The registry then elects another leader. If the machine returns before that leader's first save, all nodes restart from the last one.

**Cause.** The record forgets a left folder at the next commit. A folder that it doesn't name may be of a later record, and only a process in it could list its saves. So all nodes restarted to search.

**Fix.** An agent now lists each folder's saves, by their files' names. A folder calls for a search only if it has a save that the record has not passed. A search would have found nothing else there.

Keeping left folders in the record until they are deleted was weighed too. It needs no new message, but would still restart all nodes whenever the machine had rebooted and another was down.

**Test.** `a_machine_that_returns_with_an_unknown_folder_costs_work_only_if_that_may_have_a_later_save`. Three stories of unknown and left folders now say which saves those hold. The simulator's agents list theirs with the same code.

**Cost.** An agent reads one more directory for each node's folder when it connects. The wire's version rose.
