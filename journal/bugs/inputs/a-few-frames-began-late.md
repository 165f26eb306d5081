# A few dated frames could begin hours into the run

**Found by** a model testing the clients. Those hours were dry.

**Cause.** Any short list of pairs passed for a designed storm.

**Fix.** Only typed numbers do, or a list that ends with 0.

**Test.** `test_a_few_dated_frames_may_not_begin_wet_hours_into_the_run`.
