# A continued run forgot its start

**Found by** a model testing the clients. The second day's scenario had no `start`, so `hours since 2024-05-02` counted from May 1, and 60 mm fell a day early.

**Cause.** With no `start`, a heading's origin is passed over. The kept state's start was only compared with the scenario's.

**Fix.** A scenario with none takes the state's.

**Test.** `test_a_continued_run_has_the_first_ones_start`, which fails on 0.6.0.
