# Light steps dammed a surge

Found by comparing `county`, seed 11, with 0.6.1. The greatest depths of 149 cells differed by over 5 cm, and the worst by 376 mm. There were two causes, and one was a fault.

## The fault

Crops of 256 cells showed nothing, since the gullies' catchments are longer. Larger crops showed nothing either, at ten lengths of step, and the eleventh did. Gauges in the whole county then showed a pit that filled by 0.25 m/s, and went on rising for a second or two after it should have spilt.

A patch computes its east and south faces. So the pit's outlet to the west or north belonged to the next patch, whose own water was calm. That took light steps, in which a shut face stays shut, for up to 16 steps.

A patch in which a depth changes by over 2 cm in eight steps now *warns* its neighbours to the west and north, which then take only whole steps. The warning travels with the levels that it asks of them, so it needs no wider halo.

| greatest depth, m | 0.6.1 | before | now | crops, in short steps |
| --- | --- | --- | --- | --- |
| row 3827, column 2911 | 3.17 | 3.54 | 3.19 | 3.17 to 3.19 |
| row 658, column 3100 | 2.80 | 3.06 | 2.80 | 2.80 |
| row 2292, column 3690 | 1.61 | 1.78 | 1.61 | 1.61 |

Letting a shut face open in a light step was the other choice. It would have no friction until the next whole one.

## What is no fault

95 cells still differ, by up to 258 mm. They are in steep gullies two cells wide, whose flow has two steady states. It flips from one to the other within seconds, and a hair decides whether it does.
The worst is 3.52 or 3.78 m deep. 0.6.1 itself gives the first with steps of 0.15 and 0.5 s, and the second with 0.54, 0.58 and 0.62 s. On the whole county, 0.6.1 differs from itself in 68 cells, by up to 213 mm, when `alpha` is 0.88 for 0.9.

## Test

`a_pit_that_fills_suddenly_spills_into_a_still_pond_at_once`, from all four sides.
