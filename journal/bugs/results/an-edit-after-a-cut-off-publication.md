# An edit after a cut-off publication was deleted

**Found by** a model testing the clients. The command was killed among its renames, the user edited a map, and the next run deleted it.

**Cause.** Undoing a publication deleted its files by name.

**Fix.** One that is newer than the staged list of tiles goes to `ledgerline-replaced/`. No checksums are on the disk at that point.

**Test.** `an_edit_after_a_publication_was_cut_short_is_kept`.
