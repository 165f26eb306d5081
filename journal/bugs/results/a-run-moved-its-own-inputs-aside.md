# A run moved its own inputs aside, or left old maps in place

Found by a model testing fetches. Fifty members could not be continued in place, and `wait --out` moved a folder that its run was reading. After `fetch --only`,
yesterday's `max_level.tif` lay among today's results.

**Cause.** Only inputs that were plain files stayed. A large set goes by "X and N more", and its files were looked for under that name. An input also stayed unless a file of its name was written, and one that is not fetched is not.

**Fix.** A set's files are named from its root, and an input folder keeps all that is in it. A fetch knows only a set's name, and keeps the folder of its first file. Files that are not fetched clear their places like the others.

**Tests.** `the_files_in_an_input_folder_stay_in_place`, `an_ensemble_with_over_a_thousand_files_of_state_is_continued_in_place` and `no_earlier_file_stays_under_the_name_of_one_that_is_not_fetched`.
