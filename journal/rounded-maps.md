# Rounding the maps of a large grid

## The problem

The flood of 629 million cells took 78 s, of which one client spent 29 fetching 8 to 9 GB of maps. The aim for the whole is 45 s.

## The limit

I had taken the client's disk for the limit, as earlier entries do. It is not: it takes 2 GB/s. The tunnel into a client of 4 cores carries 350 to 510 MB/s
with no disk at all, on 12, 16, 32 or 96 streams, and leaves two of the cores idle. [Fresh pages](fresh-pages.md) explain the rest. So 8.2 GB need 16 to 23 s however they are
fetched, and the final maps can't leave before the last step. Only fewer bytes can reach the aim.

## The options

Lossless codecs were [exhausted](around-the-steps.md): two of a depth's four bytes are noise. Sending less and rebuilding it on the client, such as levels from depths and terrain,
would leave 4 cores to compress 2.5 GB of values for each map, which takes longer than fetching it. Leaving maps out loses what users ask for.

So the choice is how to round. Bytes a cell, for a storm on 2,048² generated cells of 30 m, whose median depth is 5 mm:

| rounding | depth | speed | hazard | level | what is wrong with it |
| --- | --- | --- | --- | --- | --- |
| none | 3.29 | 1.13 | 1.15 | 2.51 | |
| 16 significant bits | 2.29 | 0.81 | | | it saves only 30% |
| 12 bits | 1.97 | | | | a part of a byte saves little, since deflate has one code for all four bytes |
| 8 bits | 1.25 | 0.48 | 0.49 | | a lake 20 m deep is off by 6 cm |
| steps of 0.12 mm | 1.23 | | 0.54 | 2.41 | a film becomes dry land, and sheet flow's volume is biased |
| steps of 1 mm | 0.84 | 0.60 | 0.42 | 2.11 | the same, and worse |
| **8 bits, or steps of 1/1024 where those are finer** | 1.21 | 0.60 | 0.52 | | |

The last row's depth and hazard are from other chunks of that storm, where no rounding gave 3.21 and 1.32. It is two additions a value. Rounding to the nearest keeps the order of values,
so no depth passes its cell's greatest, and an ensemble's map is still the greatest of its members'. A value that would cross `arrival_depth_m` stops just at its own side,
so the map of arrivals has the same cells as before. The error is at most 0.5 mm, where long steps for slow water already cost up to 1.3 mm RMSE.

Levels stay exact. Their bytes are the terrain's, so they gain only 16%, a level could fall under its ground, and a continued run reads their bits. Arrival times to the
second would save 29% of a small map, and would be too coarse for a dam break. Deflate's level 6 saves 2 to 4%, and the integer predictor always lost.

## Which grids

Rounding all maps would be the simpler rule. But a small study gains no time that anyone would notice, and it is where people check a pan of rain against its exact depth,
to more digits than 8 bits have. At 17 million wet cells the fetch is 0.8 s, and at 75 million it is 3.5 s, so the line is at 50 million. `exact_maps` overrides it both ways.

## The gain

*Storm*, with 75 million cells, on 12 machines of 8 vCPUs, one run each:

| | depth and its greatest | speed | hazard | level | arrival | all, MB | from the last task to verified |
| --- | --- | --- | --- | --- | --- | --- | --- |
| exact | 232 each | 161 | 168 | 151 | 46 | 990 | 4.9 s |
| rounded | 69 each | 60 | 55 | 151 | 46 | 450 | 2.8 s |

The second run also had the fetch that spares fresh pages, which starts at 64 MiB of a file and so touched little of it. Later runs with rounded maps took 1.8 to 2.0 s.
The largest flood was not run. At these ratios its 8.2 GB become about 3.7.
