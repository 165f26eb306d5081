# A resume took a rewritten input for an output

**Found by** a model testing resumes. A program read a number and wrote the next one in its place.

**Cause.** Any write within a second of a reading was excused, for the sake of libraries that look at an old output.

**Fix.** Writing over it in place is no longer excused, unless the file has grown, as a log does. [Replacing it still is](what-a-resume-can-not-know.md).

**Test.** `a_resume_is_refused_if_the_program_has_overwritten_what_it_had_just_read`.
