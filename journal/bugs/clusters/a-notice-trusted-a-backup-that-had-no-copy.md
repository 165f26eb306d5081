# A notice trusted a backup that had no copy

*Superseded in part by [probing-before-a-move](../../probing-before-a-move.md), which deals with what this page leaves open.*

Found by a model checking the record of clients' requests. Two of a run's three machines got notice, and the third had a full disk, or could not reach them. Three healthy machines got nothing, and the saved work went with the two.

**Cause.** At half of a notice, the leader stops a run to copy its save, unless each node has a backup that stays. But the notice itself had made the third machine the backup, and the copy never arrived. No node moves until it has.

**Fix.** While all nodes run and a copy is lacking, no backup counts. The tester's script now passes with the full disk.

**Not fixed.** With the cut, the run is now stopped in time, but the copying does not end within the 12 s that are left of a default notice. By reading, it keeps its process on the machine that is cut off, and waits for the copy to that.
One cut-off successor was enough too. It is a [known issue](../../../README.md#known-issues). What is left to try is to have a repair under notice leave such a machine at its first silence.

**Cost.** A run whose copy is merely slow is stopped too, and redoes its unsaved work. On a 2 Mbit link, where the copy had needed 22 to 24 s of the 25, the saves were lost in three tries of three, and before the fix in one.
Only the later build was a debug build. We kept the fix, since the full disk lost them each time. Stopping only a run that reports an error of saving may spare the slow case, and was not tried.

**Test.** `saves_are_handed_on_although_the_only_machine_of_the_run_that_stays_takes_no_copy`.
