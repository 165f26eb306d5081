# Rain from after the run gave a dry flood

**Found by** a model testing the clients. With a `start` that was a day too early, a dated record of rain gave no rain and exit code 0. Release 0.6.0 refused it, so this came with a fix for continued runs.

**Cause.** That fix let a run lie within the period of the record's last row, and never asked whether the row came before the run.

**Fix.** It asks now. The same slip had let a short run lie within the period of a first total that ends after it, which has its own rule now.

**Test.** `a_record_of_rain_from_after_the_run_is_refused_unless_its_first_total_covers_it`.
