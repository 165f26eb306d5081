# A sound record was doubted

**Who found it.** A model testing partitions, first by chance in a random campaign. Another met the second case while testing notices.

**How it showed.** A machine came back from a partition, and a healthy run stalled with "a later save may be out of reach". It failed, and so did every
`resume`, for as long as any two unrelated machines were down. A run that was cancelled or got notice before its first save did the same once its machines were gone.

**Cause.** There were three.

- Until its first commit, a coordinator took any process that was not one of its epoch's nodes for proof of a later record. The record listed only the past epochs that had saves, and that list was not consulted.
- A node that a reshard drops leaves no entry in the record. Its surviving process has the present epoch, and looked unknown too.
- Every inherited record without a save was suspected of hiding a first one, even that of a run which the registry had itself stopped. Forgetting the awaited machines did not end the wait.

**Fix.** The record keeps every epoch that the run has left, 256 with saves and 256 without, and an incarnation above those of its dropped nodes. Such processes are killed,
and prove nothing. A first save is suspected only of a run that was at work when its record was written. That wait now names the tiles, and ends when its machines leave or are forgotten.

**What we did not do.** We thought of dropping the suspicion of a first save altogether. But a registry that is restored to a run's first seconds looks just like
an election, and the run would then redo saved work in silence. A returning machine's unknown folder also still restarts the nodes for a search, which costs the unsaved work.
Under an old record, that folder is where a later save would be.

**Tests.** The simulator now fails any seed that calls a true record out of date. Before the fix, 14 of the first 10,000 seeds did: it had always met the bug, but all its faults
heal, so the doubt cost nothing that it checked. Stories: `a_process_that_the_run_has_left_behind_puts_no_true_record_in_doubt`,
`a_run_that_was_stopped_without_a_save_starts_again_on_any_machines` and `a_wait_for_a_first_save_names_the_tiles_and_ends_when_its_machines_are_forgotten`.
Our first form of the first story passed without the fix. It restarted all nodes, and a finished search no longer doubts. The bug needs a leader that takes over live nodes.
