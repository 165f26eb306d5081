# Redone steps had no bound, and a sewer's surge redid them all

**Found by** two models. One saw [a city](runoff-down-a-bank-broke-the-steps.md) redo 29% of its steps, where the manual promised a seventh. The other saw a surge from a sewer go back to time 0: 18,018 steps were redone for 18,451.

**The causes.** Each break could lose a 64th of the whole run, and nothing bounded their sum. And a flood with no inflow, level or first water counted as one of rain alone, whose restart point stays at the start.

**The fix** has four parts.

| rule | why |
| --- | --- |
| `supplies.rs` lists all that can put water on the ground. A sewer and a pump count | The surge now redoes 1,424 steps |
| While batches keep breaking, at most a 16th of the steps since the last break but one are at stake | Alone, this took the canal's 11,392 to 3,808 |
| At most half of what is left of a seventh of the run is at stake | No number of breaks then uses it up |
| Seven sound steps pay for each that was redone, and no allowance fades while over 200 are unpaid | A break costs two batches and up to 64 steps however near the copy is, and its allowance faded within 250 steps |

Only the last changes results. A plan may not depend on the restart point or on the run's length, so that rule counts what the nearest copy would have cost. It is in the clock's memory, and so in a kept state.

A channel whose surges fall over a cliff every 60, 100, 150, 300 and 600 s redid 104%, 28%, 34%, 15% and 10% of its steps. It now redoes 9 to 11% in each case, and keeps at most 2% more.

The bound is not proved to be exactly a seventh. A late first surprise may take a ninth, and dense breaks afterwards add up to a seventh of their own stretch. The plan still doesn't foresee a sewer's surge.

**The cost.** A storm with a sewer or a pump now holds a copy of 28 bytes a cell, as a river does.

**The tests** are `test_a_surge_from_a_sewer_does_not_send_the_run_back_to_its_start`, `surprises_that_keep_coming_cost_a_seventh_in_all`, and a check in each random town.
