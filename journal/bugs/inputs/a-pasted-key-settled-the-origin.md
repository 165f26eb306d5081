# A pasted key settled a doubt that nobody had seen

**Found by** a model testing the inputs of floods. A file had two columns of flow under `# hours from 2024-04-30 12:00`. The refusal asked only which column, but its line had `time_unit = "h"` filled in.
Pasted, it ran 12 hours off. So did clock hours under `Hour`, by 6. 0.4.0 gives the same results.

**Cause.** `time_unit` also says that the times count from `start`. The refusal copied it from the heading before the times had been read.

**Fix.** Until they have been, a refusal offers that key only if the scenario had it, or if the heading has no unit and no comment may give an origin.

**Cost.** Such a file is refused twice, once for each doubt.

**The test** is `a_refusal_about_the_column_offers_no_key_that_would_settle_the_origin`.
