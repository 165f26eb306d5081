# Brief peaks keep their long steps

A brief peak is up to 6% off that of short steps. The question was whether that is a fault, or the error of a first-order method. These are the worst peaks of `bench/flood_showers.py`.

| 100 showers from seed 0 | over 1% | over 2% | worst | updates |
| --- | --- | --- | --- | --- |
| **the defaults** | 17 | 6 | 4.4% | 1 |
| a wait has 0.7 of `alpha`, and not 0.95 | 12 | 2 | 3.4% | 1.25 |
| 0.5 | 9 | 2 | 3.1% | 1.57 |
| 0.5, and at most 10 s | 8 | 2 | 3.0% | 1.60 |
| 0.35 | 3 | 2 | 3.1% | 1.93 |
| `alpha` is 0.45 | 9 | 1 | 2.3% | 1.87 |

So no rule is at fault: twice the work gives half the error. It also shrinks with the cell. Those six showers were 1.9 to 4.3% off, 0.2 to 1.4% in cells half as wide, and 0.1 to 0.7% at a quarter, against steps twice as long as the script's short ones.
Their peaks differ by 13 to 43% between the first and the last of those grids, so shorter steps would buy nothing that a user could see.

Of 200 fresh showers from seed 70,000, ten were over 2% off, and the worst 5.8%, which is past the script's own limit of 5%. With `--split 2` all ten are closer, and none is over 1.9%.

## It is no bug

No row of the table brings every shower within 2%, and for a while that counted as an open bug. But a fault would stay as the step shrinks, and this goes. These are two of the worst showers, in cells of 30 m, against steps of 0.03 s:

| `max_dt_s` | none | 0.5 | 0.25 | 0.125 | none, in cells of 15 m |
| --- | --- | --- | --- | --- | --- |
| seed 18 | 3.6% | 0.3% | 0.3% | 0.1% | 23% |
| seed 39 | 4.5% | 2.3% | 1.4% | 0.2% | 31% |

I had expected half the step to halve the error at once. It hardly moves until the step is an eighth, since slow water then just takes more steps in one wait.
The cells' own error is six times the steps', so the limit is in [the manual](../docs/flood.md#time-steps), and no known issue. `test_a_brief_peak_converges_with_the_step_and_its_cells_cost_more` checks this table.

## Ponds across two patches

[The rule for calm water](flood-patches.md) was chosen on one pond. I tried 600 random ones, 2 to 5 cells long and each across a border of patches, in cells of 2 to 30 m. The peak through that border was a median of 0.1% off, over 2% in seven, and 5.3% at worst. No greatest depth was over 2.1 mm off.
