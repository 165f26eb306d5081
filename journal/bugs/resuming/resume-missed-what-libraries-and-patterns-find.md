# A resume missed what libraries and patterns find

Superseded by [hearing-what-a-program-opens](../../hearing-what-a-program-opens.md).

**Found by** a model testing the clients, which got 128 for 80 or 160, and by earlier ones that left these as known issues.

| what changed | cause | fix |
| --- | --- | --- |
| A faraway raster that a script's settings or a VRT name | Settings were searched only for compiled programs, though a script tells nothing of its libraries | They are searched for scripts too |
| One at `DATA / "dem" / "d.tif"` | A named folder was watched without its subfolders | Those whose names stand in the script are watched |
| A shared library, or a variable that only it reads | Only the executable was known | `ldd` lists the libraries, and a script tells of `ctypes` |
| A file appeared that `os.path.exists` had not found | `os.stat` has no audit event | It is wrapped, and tells of files that are absent from a watched folder |
| A variable that is read above `import ledgerline` | The script had not begun to tell | A lookup by name in its text counts |
| A variable in a sourced `env.sh`, or a short one whose name also ends a message | Only executable files were searched, and a short name had to be a whole string | A `*.sh` beside the wrapper is searched, and the name may be a string's last word |
| A new file for a wrapper's `cat *.csv` | Shells list the working folder all the time, so that was passed over | The wrapper's patterns are noted as listings |
| A new file in a folder that a run on a cluster has listed | Only files that were read reached the coordinator | It gets a hash of the names with an ending, once all of them have been read |

**Cost.** A script is now refused for a faraway file that its settings name and that it never read, as compiled programs were. At first that held for every such file, and a model testing the fix was refused for another case's text file in a catalogue. Kinds that the script opens in Python are now left out. The variables of a library with a version in its name are not searched, since MPI's and the like
change from job to job. No format has changed. A resume from an earlier build's notes does not look for variables that have been newly set.

**What stays.** [Paths and names that are computed](../../what-a-resume-can-not-know.md) where Python doesn't see them. An absent file counts only in a watched folder: elsewhere nothing hears the program's own libraries make it, so
`if not exists(output)` would refuse a resume. One that appears during the run looks like the program's own. A cluster sees a new file only if the program reads all of its kind both before and after the resume, and doesn't count files that only settings name.

**Tests.** `python/tests/test_undeclared_reads.py`, `a_resume_sees_a_variable_that_a_wrapper_or_its_executable_names`, `a_resume_sees_a_new_file_that_a_wrappers_pattern_would_find_in_the_working_folder` and `a_resume_sees_a_faraway_library_of_an_executable_and_a_variable_that_stands_only_there`.
