# A resume missed a variable outside Python

Superseded: the watch that this page mended has been replaced, with its tests, by [one that hears every file](../../hearing-what-a-program-opens.md).

**Found by** a model testing resumes. `RAIN_RATE` changed, and the run went on.

**Cause.** Only Python told which variables it asked for.

**Fix.** A variable counts if the program or one that it wraps mentions it. The rule of `submit` proved too loose: a model testing it had a resume refused for `CC` and `N`, which every executable holds. Those of a login, a terminal or a batch job don't.

**Test.** `a_resume_sees_a_variable_that_a_wrapper_or_its_executable_names`.
