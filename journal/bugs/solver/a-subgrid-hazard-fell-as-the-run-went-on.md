# A sub-grid hazard fell as the run went on

Found by a model following up a lead. A channel of 2 m in cells of 8 had a greatest hazard of 2.00 m²/s after a flash flood. Once a slow tide had covered it, the map said 0.72.

## Cause

A cell's peak discharge was shared among the pixels that were wet at its peak depth, which came hours later in still water. Its peak speed was put on all those pixels too.

## Options

| option | verdict |
| --- | --- |
| Keep each pixel's own maxima at every step | The only exact way. It is 64 records for each of a cell's, and the work that sub-grid cells are there to save |
| Draw the pixels now and then, and keep their maxima | The last drawing of a short run is not one of a longer run's, so pixels would still fall. Every save would hold the pixels |
| Keep the depth at which each peak came | It falls too: a slightly greater discharge over the whole plain replaces the channel's. It also needs new records in the kernel and the state |
| **Draw the most that the three peaks allow** | They only grow, and then allow more. States of every release have them |

The peak discharge over the peak speed is the least water that can have carried it. Each pixel gets its greatest share of that discharge at any stage from there up to the peak depth. If the peaks came together, that is one stage, and the old map.

These are mean errors against runs on the pixels, in cells of 8. The two valleys have a flash flood and then a tide.

| rule | speed: Merewether, Malpasset, valleys | hazard: the same | valleys' pixels whose hazard falls by a tenth |
| --- | --- | --- | --- |
| before | 25, 26, 77, 65% | 29, 23, 15, 22% | 50, 44% |
| **stages from that least water up** | 25, 26, 39, 33% | 29, 24, 14, 15% | 0.0, 0.6% |
| all stages from 1 cm up | 26, 27, 38, 33% | the same | the same |
| the peak speed at every stage | 25, 26, 78, 66% | the same | the same |

I expected the lower stages to make speeds steadier. They made them fall more often, in 3.0% of the pixels for 1.6.

## Cost

A map that asks for one of speed and hazard now keeps both records. It is an upper bound, so where a thin, fast front set the peak speed, single cells are too high: 4.9 m²/s in a valley whose pixels have at most 1.9.
Malpasset's greatest hazard is 832 m²/s in cells of 8, for 805 before and 644 on the pixels.

## What remains

The stages are parallel to the surface of the peak depths, whose tilt comes from the neighbours' peaks and changes as those grow. So pixels still fall. In eight random valleys the worst were 0.04 m of depth, 0.53 m²/s and 0.82 m/s.
A surface that can only rise would have to be a plain interpolation, with no limiter and no kept volume, which smears every weir and wall. I did not build it.
`test_known_issue_no_pixel_of_a_subgrid_maximum_is_lower_in_a_longer_run` shows this.

## Tests

`python/tests/test_flood_subgrid_maxima.py`.
