# A resume missed faraway files of compiled programs

**Found by** a model testing resumes. `cat /data/rate` in a wrapper went unseen.

**Cause.** Only nearby folders were watched.

**Fix.** undeclared/named.rs searches scripts, the strings of executables and short files of settings for paths, and those are watched too. [A computed path is still missed](../../what-a-resume-can-not-know.md).

**Test.** `a_resume_sees_a_faraway_file_that_the_program_or_its_settings_name`.
