# Rot in an input reached past the machine that had it

Found by a model testing the core, in two ways. 0.4.0 has both. Each machine checks its own copies of the inputs, but what its nodes compute goes to other machines at once.

| way | how it showed | cause | fix |
| --- | --- | --- | --- |
| The machine is drained before the next save | A complete run had 302 for 300 | The host did check when the node ended, but the coordinator drops what a replaced process reports, and waited for nothing | `Report::Spoilt` counts from any process. Nothing is saved or collected until each replaced process is reported dead, which follows the check. After 60 s without a word, all nodes go back to the save |
| Another machine exports the result early | A wrong file was shown as ready. The resumed run wrote that piece again with other bytes, and could never be fetched | Only the exporter's machine was checked, and the part outlived the failure | When a run ends for rot, all its early parts are in doubt. None is shown as ready, and at a fetch a later piece replaces the same one of theirs |

**Tests.** `rot_on_a_machine_that_is_drained_fails_the_run`, `rot_stays_in_no_early_export_of_another_machine`, and the story `no_save_is_made_until_a_moved_nodes_machine_...`.

**Cost.** After a move, the next save waits for the old machine to read the inputs through. After rot, even sound early exports are shown only once the run is complete.

**What stays.** A machine that is lost, or whose agent or leader restarts first, gives no word: see [the first page on rot](bug-rotten-laid-out-input.md). Rot that is found only after a `cancel` puts no part in doubt, and the resumed run then can't be fetched.

**A wrong first try** removed the parts that had come since the last commit. A second reader saw two holes. A resume may adopt a later save that was whole but not committed, which needs those parts. And a part that
comes between a save's cuts and its commit counts as saved, though it may have later work. Keeping all parts needs no such line: a saved task's piece is sound, and any other is written again.
