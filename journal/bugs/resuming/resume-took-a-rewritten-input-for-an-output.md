# A resume took a rewritten input for an output

Superseded: the watch that this page mended has been replaced, with its tests, by [one that hears every file](../../hearing-what-a-program-opens.md).

**Found by** a model testing resumes. A program read a number and wrote the next one in its place.

**Cause.** Any write within a second of a reading was excused, for the sake of libraries that look at an old output.

**Fix.** Writing over it in place is no longer excused, unless the file has grown, as a log does. [Replacing it still is](../../what-a-resume-can-not-know.md).

**Wrong guess.** Libraries were thought to delete their old output. xarray's NetCDF and Zarr write over it, and were refused. So the rule holds only for plain kinds of file, such as `.txt`, `.npy` or none.

**Test.** `a_resume_is_refused_if_the_program_has_overwritten_what_it_had_just_read`.
