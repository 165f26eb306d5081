# `verify` failed on a file of the user's second group

Found by a model testing users' programs. Writing a log gave "Value too large for defined data type".

**Cause.** A user's namespace maps one group, and an overlay can't copy a file of another.

**Fix.** A private copy is mounted over such a file when it is opened for writing. To fill the upper folder instead is undefined while it is mounted. Removing or renaming such a file still fails, with the advice to give `--in-place`.

**Cost.** One copy of the file.

**Test:** `test_verify_lets_a_program_write_a_file_of_the_users_other_group`.
