# Long steps raised a shower's peak by 28%

**Found by** a model testing the flood solver.

**How it showed.** After five minutes of 20 mm/h on a small valley, the outlet's peak was 28% higher than with `max_dt_s = 0.25`. The manual promises about 2%.

**The cause.** A cell could wait while its faces changed its depth by 15%. That missed rain and infiltration. It was also a share of the whole depth, though
only the water over the 1 mm film flows, and a waiting face could drain twice that water.

## The fix

A cell waits only while its depth *over the film* changes by at most 2.5%, counting its faces, its rain (uniform or from a raster) and what its soil can
take. A flux goes as depth^(5/3), so it stays within 2% of its mean. Under the film a cell may fill up to it. That one rule replaces the old share, and the
cap on a waiting face.

A sweep then showed errors of up to 9% with no waiting at all: one basic step drained a steep cell far into the film, and so released water that short
steps keep. So no step takes more through a face than the water over the film.

| most that a step takes, of the water over the film | a valley after 1.3 mm of rain | drizzle for four hours |
| --- | --- | --- |
| no limit | +9.2% | +1.6% |
| twice | +3.2% | -0.3% |
| **all** | +0.3% | -0.7% |
| half | +0.1% | -5.1% |

## The sweep

200 random showers on small catchments: cells of 2 to 90 m, slopes of 0.5% to 20%, n from 0.013 to 0.1, 10 to 200 mm/h, every law of infiltration, and
rasters of rain. Each is compared with its own build at a `max_dt_s` of 0.1 s or less, by the highest reading of one a second.

| rain that doesn't soak in | showers | over 2%: 0.4.0 | worst | over 2%: fixed | worst |
| --- | --- | --- | --- | --- | --- |
| about 4 to 20 mm | 89 | 16 | 18% | 3 | 4.9% |
| about 1.3 to 2.5 mm | 111 | 59 | 136% | 18 | 193% |

**What is left.** The six of these that I looked at, the worst among them, are not long steps. Their rain only just tops the film, so every face opens
at once, and the peak is a spike of one or two *basic* steps, of some litres a second. That has [its own page](rain-just-over-the-film.md).

`bench/flood_accuracy.py` had one peak 1.4% too high, [under Green-Ampt soil](../../mid-wait-flux.md#on-fresh-seeds). It is 0.4% high with this rule.

**The tests** are `showers` in crates/flood/tests/solver, for uniform rain, rasters and three kinds of soil. They were 6% to 16% off before. Two tests in `levels` check that their cells
wait at all. One has a deeper well for that, and the other asks for a mean wait of 2 steps, not 4. Their bounds on the error are unchanged.

[The cost](../../flood-cost-of-right-answers.md) is many more updates under rain: 2.4 times as many over the sweep.
