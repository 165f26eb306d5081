# A continued run accepted a new breach in its past

Found by a model testing the clients. A new breach before the first run's end is refused, except at time 0, which is how a plain opening is written.
A gradual breach from time 0 passed too, and appeared part grown with none of its earlier outflow.

**Fix.** Only a breach that is whole at time 0 is exempt. Breaches are still matched by their times alone, so a second one at a known time gets only the note
that the weirs differ.

**Test.** `test_a_continued_run_refuses_a_new_gradual_breach_from_time_0`, which failed before the fix.
