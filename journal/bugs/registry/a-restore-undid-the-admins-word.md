# A restore let a revoked user back in, and deleted kept results

**Found by** a model testing the operator's tools. After the backup the admin revoked bob, and gave `keep-results forever`. The voters were restored, and given `--trust-disk` as advised.
Bob was back in, and the old age deleted results that no fault had touched.

**Cause.** Giving work up marked only runs. Agents held the revoked list only in memory.

**Fix.** Once work is given up, no age counts, and the leader lifts it. Every agent keeps the revocations on its disk, and shows them when it dials. The advice names what else goes.

An agent that was off during a `reinstate` must not undo that. So the registry counts each name's revocations, and takes one back only if its number is higher than any that it has had.
Stamping the list with the last confirmed work was weighed. It works only if the restore is noticed, and members pass newer stamps on before the agent has dialled.

The first try counted only revocations made on protocol 12. The test found that a new cluster is on protocol 11 for its first 200 ms. One that stands from before now counts as the first.

The doubt about the age changes no edit: the leader lifts the age with an ordinary one. So voters of 0.7.0 and 0.8.0 agree, and a backup of 0.7.0 is covered.

**Cost.** For up to 3 s after an election, modelers' requests wait until the machines without a vote have dialled, as submissions already did.
The admin sets `keep-results` again after a restore. If every machine is restored, later revocations are still lost.

**Tests.** `a_revocation_outlasts_a_restore_and_an_absent_machine_undoes_no_reinstatement` and `results_have_no_age_once_work_is_given_up_until_the_admin_sets_one`.
