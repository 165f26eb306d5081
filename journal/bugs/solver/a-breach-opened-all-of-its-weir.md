# The search for water's ways took a breach too far and too early

**Found by** models testing [the rules for edges](first-rules-for-edges-misfired.md).

| how it showed | cause | fix |
| --- | --- | --- |
| Rain stood 0.67 m deep, for 0.22 m, in a second polder behind a breached dike | The search lowered all of a weir, so the sea seemed to get there, and walled its edges | Only the faces in the gap are lowered |
| A lake behind a levee was refused as a river's outlet, or drained under rain, for a breach after the run's end | The search for what feeds a lake had all breaches open from time 0 | It is made once for each breach's time, and the lake holds until then |

**The tests** are `test_a_breach_walls_no_other_polder_behind_the_same_weir`, which was a known issue, and `test_a_lake_stays_one_until_a_breach_lets_a_river_in`.
