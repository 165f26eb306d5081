# The watch remembered every temporary folder

Found by a model testing users' programs. 60,000 of them took the launcher to 167 MiB.

**Cause.** Removing a folder lists it, and listed folders were kept for good.

**Fix.** A folder that the program has made and removed is forgotten, also between saves.

**Cost.** None.

**Test:** `test_the_folders_that_a_program_has_made_and_removed_are_forgotten`.
