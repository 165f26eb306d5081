# A long culvert under a small head carried too little

Found by a model testing flood studies, at 700 to 900 m and 28 to 37% under the law. A first try to repeat it used 2 cm of head and a limit of 10%, and passed.

**Cause.** Losses were linear below a Froude number of 0.05, so that surges die away. The head that this speed needs grows with the losses: 2 mm for a short
pipe of 1 m, and 23 mm for one of 800 m.

**Fix.** The linear range ends at the same head for any barrel, 2 mm for each metre of depth.

| pipe of 1 m, drowned | flow over the law's, before | now |
| --- | --- | --- |
| 40 m, 5 mm of head | 1.00 | 1.00 |
| 200 m, 5 mm | 0.84 | 1.00 |
| 800 m, 5 mm | 0.47 | 1.00 |
| 800 m, 20 mm | 0.93 | 1.00 |

A pipe of 2 m on cells twice as large did much the same. Surges in long barrels last longer: one pit behind 500 m swings by 5 cm after 45 minutes, and did by 3.

**Test.** `test_a_long_culvert_under_a_small_head_follows_its_losses`, now within 2%. Both its heads failed before the fix.

## Pits that overshoot

A pit of one cell behind a culvert rises above the lake that fills it, and this was listed as a fault. It is the surge of a surge tank. Against a rigid column
of water with the same losses, for a sudden fall of 1.5 m through a full pipe of 1 m:

| length, cell | overshoot, m | rigid column |
| --- | --- | --- |
| 10 m, 2 m | 0.76 | 0.79 |
| 10 m, 5 m | 0.19 | 0.18 |
| 40 m, 2 m | 1.18 | 1.15 |
| 40 m, 5 m | 0.47 | 0.49 |
| 40 m, 10 m | 0.13 | 0.13 |
| 500 m, 5 m | 0.43 | 0.84 |

With a fall of 0.2 m or a pipe of 2 m, it was up to 21% above the column's, and at most 14 cm. A long barrel surges less than the column, since its slot stores
water. Nothing was changed. `test_a_pit_behind_a_culvert_surges_as_a_surge_tank_does` holds the three cases of 40 m.

The match is one of height alone. A second model ran 30 cases: full barrels of up to 100 m gave 0.93 to 1.19 of the column's overshoot. But narrow pits behind long
barrels peak 2 to 7 times later than the column, and up to 18% above the whole fall (0.236 m for 0.2), which a rigid column can't. The test's case of 2 m peaks at
25 s, for the column's 14.
