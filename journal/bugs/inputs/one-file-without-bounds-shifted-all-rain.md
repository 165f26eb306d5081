# One file without bounds shifted all rain

**Found by** a model testing the clients and connectors. In a folder of hourly means, only the dry analysis had no bounds. All rain fell an hour late: 0 mm for 60.

**Cause.** Bounds counted only if all frames had them.

**Fix.** Such a set is refused, with the `totals` that settles it. Lending the others' bounds would be a guess, as an analysis may be a moment.

**Cost.** None.

**Test.** `test_bounds_that_only_some_files_have_are_asked_about`.
