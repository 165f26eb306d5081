# Bugs: saves and recovery

- [A bit that flipped in memory replaced the good packed save](a-packed-save-hid-a-flipped-bit.md)
- [A change of node count with too few machines was `stalled`, and named no tile](a-waiting-reshard-was-called-stalled.md)
- [A changed shared input passed when the agents were restarted in turn](shared-input-through-restarts.md)
- [A copy that could not be made held up a move for ever](rot-held-up-a-move-for-ever.md)
- [A copy that had been cut short was deleted once it was mended](mended-copy-was-deleted.md)
- [A damaged copy of an input is blamed on the program](a-damaged-input-is-blamed-on-the-program.md)
- [A damaged input was blamed on the program](a-damaged-input-was-blamed-on-the-program.md)
- [A deleted save came back without its bytes](a-deleted-save-came-back-hollow.md)
- [A finished run was thrown back to zero](finished-run-thrown-back.md)
- [A line of the log decided whether a run could complete without its lost exports](a-log-line-decided-on-losses.md)
- [A lost part without tasks blocked repairs and drains](part-without-tasks.md)
- [A lost snapshot cost the whole run](a-lost-snapshot-cost-the-whole-run.md)
- [A new keeper held every walk for ever](new-keeper-held-the-walks.md)
- [A node stayed on a machine that couldn't reach its inputs](a-node-stayed-cut-off-from-its-inputs.md)
- [A node that no disk took restarted without end](a-node-restarted-without-end.md)
- [A notice lost a stopped run's save beside a slow machine](a-notice-lost-a-save-beside-a-slow-machine.md)
- [A repair made the registry forget early exports that a save had](repair-forgets-saved-exports.md)
- [A resized run stalled with one machine down](resized-run-stalls.md)
- [A returning machine's old folder cost the unsaved work](an-old-folder-cost-the-unsaved-work.md)
- [A roll-back compared the sound walk with the rotten one](roll-back-kept-rotten-marks.md)
- [A run of fewer nodes than copies had too few copies](fewer-nodes-than-copies.md)
- [A run on one machine redid work when it spread out](work-redone-on-one-machine.md)
- [A run stood still while one node restored to a slow disk](a-run-waited-for-a-restore-to-a-sick-disk.md)
- [A run went back although one machine might have had its save](one-copy-destroyed-and-one-away.md)
- [A run's saves were deleted for want of a record, or by another command](saves-deleted-for-want-of-a-record.md)
- [A save lacked a proposal that other nodes had read](a-save-lacked-a-proposal-that-others-had-read.md)
- [A save that was only found on the disks had no roster](a-found-save-had-no-roster.md)
- [A save to a slow disk was abandoned after 120 s](slow-save-abandoned.md)
- [A search gave up the committed save for good](search-drops-the-committed-save.md)
- [A slow save was not waited for, and three loose checks of the simulator](a-move-did-not-wait-for-a-slow-save.md)
- [A small run did not save round a slow disk](a-small-run-did-not-save-round-a-slow-disk.md)
- [A sound record was doubted](sound-record-doubted.md)
- [A stop named only some of the lost tiles](stop-names-only-some-tiles.md)
- [A working copy that went was never laid out again](lost-working-copy-stopped-saves.md)
- [After a reshard, a stop could leave out a tile's name](reshard-forgets-names.md)
- [After one crash, no save committed for the rest of the run](no-save-after-a-crash.md)
- [An early export of a changed input was kept](early-export-of-a-changed-input.md)
- [An old record passed for checked](an-old-record-passed-for-checked.md)
- [An old record passed for the true one](old-record-passes.md)
- [Copies of saves yielded without end](copies-yielded-without-end.md)
- [Copies with many bad sectors did not mend each other](many-bad-sectors-were-not-mended.md)
- [Copies with neighbouring bad sectors did not mend each other](neighbouring-damage-was-not-mended.md)
- [Damage to two kinds of working copy passed, and one could not be written](working-copies-that-were-not-guarded.md)
- [Early exports were less safe than the saves that cover them](early-exports-and-their-saves.md)
- [Failed saves moved the wrong node, or none](blame-for-failed-saves.md)
- [Interrupted reshards each left a save on the disks](saves-piled-up.md)
- [Keepers and repairs ran out of ports](nobody-counted-ports.md)
- [Large inputs starved a run of saves](large-inputs-starved-saves.md)
- [Less than half of the work is saved during an early recovery](less-than-half-is-saved-in-a-recovery.md)
- [New shares were undone by a found save](new-shares-undone.md)
- [Nodes began work just before they were moved](nodes-worked-just-before-a-move.md)
- [One machine that could not reach the inputs failed the run](one-machine-without-the-inputs.md)
- [Rot in a laid-out input gave a wrong result](rotten-laid-out-input.md)
- [Rot in an input reached past the machine that had it](rot-outlives-its-machine.md)
- [Rot late in a long log of reads outlived saves](rot-late-in-a-log-of-reads.md)
- [Rot on a machine that was then lost reached results and early exports](rot-on-a-lost-machine.md)
- [Saves counted with all copies on one machine](saves-on-one-machine.md)
- [Saves shunned a zone long after its disk was full](saves-shunned-a-zone-whose-disk-had-been-full.md)
- [Saves stayed slow after the network had recovered](saves-stayed-slow-after-a-jam.md)
- [Snapshots let one slow disk stop all saves](snapshots-let-one-slow-disk-stop-all-saves.md)
- [Stops named no tile, too few, or safe ones](missing-tiles-not-named.md)
- [The last save had one copy beside three idle voters](the-last-save-had-one-copy-beside-idle-voters.md)
- [Three copies became two](three-copies-became-two.md)
- [Three faults with old records, in a million seeds](old-records-in-a-million-seeds.md)
- [True records were doubted, and any two absent machines then stopped the run](true-records-were-doubted.md)
- [Two old images vouched for each other](two-images-vouch-for-each-other.md)
- [Two rotten copies were both deleted](two-rotten-copies-were-both-deleted.md)
- [Under `run`, a damaged copy of an early export was never mended](damaged-early-copy-under-run.md)
- [Undone reads stayed in the record](undone-reads-stayed-in-the-record.md)
- [With a lost or old record, a run went backwards](lost-record-goes-backwards.md)
