# A resume missed a new file in a listed folder

**Found by** a model testing resumes. `cat wet/*` took in one more file after the resume.

**Cause.** Listings were not noted.

**Fix.** They are now. The pattern is in no system call, so a new file counts only if every file there with its ending was read.

**Cost.** For a compiled program, anybody's `ls` or `du` during the run counts as its listing.

**Test.** `a_resume_sees_a_new_file_of_the_kind_that_was_read_from_a_listed_folder` and `test_a_new_file_counts_beside_the_script_if_it_has_listed_that_folder`.
