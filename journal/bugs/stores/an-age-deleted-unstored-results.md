# `keep-results` deleted results that their store lacked

**Found by** a model reviewing the design, and by one testing the operator's tools. With the store away or full, `rm` was refused, and then the age removed the only copy.

**Cause.** The check for unstored work stood in one caller of the removal. The age called the removal itself, which was `rm --force`.

**Fix.** [One gate](../../one-gate-for-removal.md). An expired run stays until its store has the results, and then goes.

The same reading found two more ways past the check. `rm` took results for lost while their machines were only down, and took any run for lost that had once failed for missing tiles or exports.
Now results are lost only if no machine has them, and a save only while no repair has found it whole again.

**Cost.** A run whose store is gone for good holds its room until `rm --force`.

**Tests.** `an_age_removes_no_results_until_their_store_has_them`, and `no_confirmed_work_loses_its_last_copy_unless_a_person_forces_that`. The two further ways have no test of their own.
