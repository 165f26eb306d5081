# Running totals that start again each day had no way in

**Found by** a model testing the input formats. ERA5-Land's rain was refused as negative.

**Cause.** A running total had one beginning.

**Fix.** `restart_utc_h` gives the hour, and the refusal names it. A day whose last frame is missing is refused.

**Not chosen.** Taking each drop for a restart. Totals of 3 and then 6 mm show no drop, though 6 mm fell and not 3. And a correction from 50 to 49.8 mm would become a cloudburst.

**Test.** `test_running_totals_may_start_again_each_day_at_a_stated_hour`. The earlier test wanted the restart guessed.
