# A drain let a copy go that could have mended the other

**Found by** a model testing the operator's tools. One bit had flipped in each copy of a result. The drain's own copying found that, and the machine was called empty before the mend had read it.

**Cause.** A copy that is set aside no longer counted as held.

**Fix.** It holds the drain up until the file has two sound copies, or its run is removed. The drain names the run.

**Test.** `a_machine_with_a_damaged_copy_that_may_mend_another_is_not_empty`.

If both holders drained, neither was asked to mend, and the drain never ended. `Leader::mend` now asks them first: `two_damaged_copies_mend_each_other_while_both_machines_drain`.
