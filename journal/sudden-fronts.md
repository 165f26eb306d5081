# Lone cells under a sudden front

In 2 of 120 floods of `bench/flood_shores.py`, one to three cells are over 0.5 m/s faster than in short steps. Both are rough terraces that a surge runs down. In sub-grid cells, seven of eight such terraces have one.

## Two attempts

| attempt | result |
| --- | --- |
| no speed counts just after a cell's depth has leapt by a half, or by a quarter | nothing changes, so the excess is not in the step of wetting |
| the same for a tenth, or a fiftieth | seed 147 keeps its 0.82 m/s, and other cells are 1.7 to 4 m/s too *slow* |
| a sub-grid cell may give 0.9 of its water in a step, and not 0.6 | the worst of four floods go from 8.8, 1.0, 3.7 and 1.0 m/s to 7.2, 1.0, 2.8 and 0.6. A cell with two outlets could then be overdrawn sooner |

The third shows the likely cause in sub-grid cells. One low pixel holds less than a step brings it, so the cell's level rises until its other pixels hold the rest. Only a shorter step cures that.

## It is the steps' own error

These are the most that any cell is too fast, in m/s, against the shortest steps:

| `alpha` | 0.9 | 0.6 | 0.45 | 0.3 | 0.15 | 0.075 | cells half as wide differ by | the pixels by, RMS |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| seed 105 | 0.61 | 0.59 | 0.51 | 0.34 | 0.17 | 0.09 | 7.4 | |
| seed 147 | 1.32 | 1.28 | 1.12 | 0.85 | 0.44 | 0.09 | 6.7 | |
| sub-grid, seed 8 | 8.9 | 4.8 | 4.3 | 1.8 | 0.4 | | | 1.09 |
| its RMS | 0.144 | 0.075 | 0.054 | 0.035 | 0.020 | | | |
| sub-grid, seed 18 | 4.0 | 2.3 | 1.4 | 0.3 | 0.01 | | | 0.51 |

In sixteen terraces, 5 cells are over 0.5 m/s off for the step, and about 5,000 for the cell. So shorter steps would buy nothing that a user could see, and the error stays in [the limits](../docs/limits.md).

The comparison with the pixels did find [a fault in the maps](bugs/solver/hidden-water-quickened-a-puddle.md), which short steps had too.
