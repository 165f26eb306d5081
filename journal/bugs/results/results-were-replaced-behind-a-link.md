# Results were replaced behind a link

Found by a model testing the guards.

A user moved a member's folder to an archive, and left a link in `--out`. The next `fetch` replaced 9 of the archive's 11 files with another run's, with exit code 0. A run with no such member emptied the archive.

**Cause.** A result's name was joined to the folder's path, and then renamed or removed. Nothing looked at the folders on the way, so files behind a link passed for the earlier run's.

**Fix.** A link inside the folder is the user's file, and so is all behind it. Earlier results behind one are left alone. If a new result needs its name, the link itself moves to `ledgerline-replaced/`. The same holds in `ledgerline-partial/`, which had the same fault.

Moving every such link aside at the start would have been less code. But the link may be the run's input, as with `continue_from`, and most runs don't need its name.

**Tests.** `nothing_behind_a_link_in_the_folder_is_replaced_or_deleted` and `ready_files_that_the_user_has_moved_behind_a_link_are_left_alone`.
