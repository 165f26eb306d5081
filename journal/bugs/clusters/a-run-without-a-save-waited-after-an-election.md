# A run without a save waited for its lost machines after an election

**How it showed.** A run lost its leader and all its machines in its first seconds. The new leader waited for those machines, where the old one would have started the run again.

**Cause.** The record named no save, and no process was left to say whether that was still true. A registry that has been put back to those seconds looks just the same, and its run may have saved for hours since.

| option | |
| --- | --- |
| Believe a record that has announced no save | An old record has announced none either |
| Go by the record's age | Clocks need not agree |
| Ask the anchor | Few clusters have one, and it is not written for each record |
| **Ask whether the voters have restarted** | Chosen |

**Fix.** No voter is put back without a restart, and a restarted one catches up from the others. So the record notes the voters' boots when the run begins, and is believed if most of those are still up. Otherwise the run waits as before.

**Test:** `a_run_that_loses_its_leader_and_all_machines_before_its_first_save_starts_again_if_most_voters_stayed_up`. The simulator's voters restart with each lost or old record.
