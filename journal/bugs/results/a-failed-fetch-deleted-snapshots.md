# A fetch that got nothing deleted the fetched snapshots

Found by a model testing fetches. With both holders off, a second `fetch` deleted `ledgerline-partial/`, which had the last copies and a user's note.

**Cause.** The same command removed the folder as it started, so that two tries would not be mixed.

**Fix.** A hidden list has each shown file's checksum. Nothing moves until a try has a file to show. The earlier try's other files then go to a numbered folder, and each is deleted when it has been made again or the command is complete.
Overwriting in place would have been simpler, but the same words can have other inputs, and old frames would then follow new ones.

**Tests.** `ready_files_stay_until_they_are_replaced_and_two_tries_are_never_mixed`. A test in `early.rs` had demanded the deletion, and now demands that the files stay.
