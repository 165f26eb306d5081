# A rebuilt package's data was mixed

Found by a model testing the clients. A package from a folder was installed again with a corrected table. `--resume` gave 172 for 100 or 200, with exit code 0.

**Cause.** Of a package that no index vouches for, only the code was hashed.

**Fix.** Its data files are too.

**Test:** `test_a_resume_does_not_mix_the_data_of_two_builds_of_a_package`.
