# A dict failed if its folder was shared

Found by a model testing the Python client.

With `shared=` the working folder, a dict's run was confirmed, and always failed with "No such file".

**Cause.** Its hidden files counted as shared, so they were deleted without having been sent.

**Fix.** Those files are always shipped.

**Cost.** None.

**Test.** `test_a_dicts_own_files_are_shipped_from_a_shared_folder`.
