# A new Zarr array refused a resume

Found by a model testing the fixes to resuming. A kernel filled a new Zarr array, and `--resume` was then refused for the run's own chunks, with nothing changed. 0.6.0 went on.

**Cause.** Zarr looks for a chunk, writes a draft, and renames that. The script told of the look, so the chunk counted as an input that had been absent. Its folder was made during the run and so had no watch, and nobody told of the renaming.

**Fix.** A script tells of the names that it moves or links files to. One that it had found absent is then its own. A file that it had read stays an input.

**Test.** `test_a_file_that_is_sought_in_a_new_folder_and_then_moved_there_is_the_runs_own`.

A first version asked that the file be still absent when the move is heard of. The tester's script then failed once in six runs, and with the final rule in none of twelve.
