# The first long runs on one machine

All on a 32-core EPYC shared with builds and other runs, at load averages from 24 to 280, before the node was tuned. One run each, so the times are rough upper bounds. The counts don't depend on the load.

## Three million tasks

`fennmoor size=16384` has 2,996,008 tasks and 245,144 tiles. An independent checker found every run right, and the transfers of those without a fault exact.

| nodes | owner and disk lost at task | run_seconds | total_seconds | saves | tasks redone | back at work |
| --- | --- | --- | --- | --- | --- | --- |
| 600 | none | 10.2 | 13.2 | 1 | 0 | |
| 600 | 2,402,327 | 13.0 | 17.5 | 1 | 4,301 (0.14%) | 0.7 s |
| 1,000 | none | 8.2 | 13.4 | 1 | 0 | |
| 1,000, saving every 2 s | 2,468,187 | 11.9 | 16.3 | 2 | 2,010 (0.07%) | 0.6 s |

The run is so short that on 600 nodes the one save held only 6 MB. That row shows replay of one node from near the start, not a restore of much data, which is why the last row and `bench/run.py fennmoor` save every 2 s.

## A billion tasks

`bench/run.py billion`, 24 nodes on 24 busy cores, took 719 s and matched the sequential digests.

| by task | the most resident in any node |
| --- | --- |
| 100 million | 26.9 MiB |
| 500 million | 31.1 MiB |
| 900 million | 31.5 MiB |

A node and its disk were lost at task 950,053,520. It ran tasks again after 20.8 s, and 202,500 tasks were redone. A restarted node walks the list from the start, so this time grows with the list: at 22 ns a task, a minute is passed at about 3 billion tasks.

The guess beforehand was under a minute for the whole run, and the first attempt ran into its own 500 s limit. A tiny task cost its node about 3 µs of CPU in all, and the sequential reference 0.4 µs, so the reference now runs beside the nodes and not after them.
