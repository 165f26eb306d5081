# A resume missed an edit of a file that the program held open

**Found by** a model testing resumes. Fortran holds its inputs open for update.

**Cause.** The user's write passed for the program's.

**Fix.** If a file was open and unwritten at a save, and is then opened again, written and closed within 5 s, that is an edit.

**Test.** `a_resume_sees_an_edit_of_a_file_that_the_program_holds_open`.
