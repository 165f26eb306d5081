# Early exports were less safe than the saves that cover them

**Found by** a model that read the documents for admitted faults, and shown by others. A saved task never runs again, so a lost early part that a save covers ends
the run.

| what showed | fix | test |
| --- | --- | --- |
| A save committed over a part whose copies had both rotted | The leader holds a save's acknowledgements back until the parts before them have been read through and counted. A lost one is computed again | the tests of lost parts in `early.rs` |
| A part stayed put when its node moved, so two machines that were no owner and backup took the run | Parts are copied to a node and its backups whenever the record changes | `early_parts_follow_their_nodes_and_outlast_the_machines_that_those_have_left` |
| A registry that was put back forgot parts that were all on the disks | Each holder keeps a receipt in the run's folder, and a leader takes such parts back | `saved_parts_that_an_old_registry_has_forgotten_are_taken_back_from_the_disks` |
| A run failed at its end, and `fetch` called one lost, during a short partition | Both wait, for `--stall-timeout` and `--patience` | `a_run_waits_at_its_end_for_machines_that_have_its_saved_parts` |

Listing the parts in the saves would do for the third too. Receipts need no change to the saves, which `run` shares.

**Cost.** Each early part is read once more on each holder, before the first save that covers it. A `fetch` of results that may return takes its whole patience to
give up.
