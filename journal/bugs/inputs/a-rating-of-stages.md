# A rating of stages was read as levels

**Found by** a model testing the clients. Under `Stage (m)` and `# Gauge datum: 1.5 m`, a lowland outlet was 1.5 m deep for 3.

**Cause.** A rating skipped the checks of a zero and a datum that a series of levels has.

**Fix.** It goes through the same two functions, and takes `{ file, offset_m }`, so that the refusal has a remedy.

**Test.** `test_a_rating_of_stages_needs_the_height_of_its_zero`, which fails on 0.6.0.
