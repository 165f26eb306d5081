# What the flood's right answers cost

Scheme 5 [is stable in a current](bugs/solver/unstable-uniform-river.md), and [lets fewer cells wait](bugs/solver/long-steps-raise-peaks.md). These are counts, on seed 1, so they don't
depend on the machine.

| flood | steps: 0.4.0 | scheme 5 | million updates: 0.4.0 | scheme 5 |
| --- | --- | --- | --- | --- |
| `county`'s storm on 1,024 by 1,024 cells | 4,248 | 4,425 | 480 | 1,127 |
| `small-river` | 22,902 | 25,733 | 959 | 1,089 |

A river pays for the faster signal. A storm pays for the rule on waiting, since most of its cells hold only a few millimetres. Each update also has a division and a store more, and
each face a division.

## Times

Release builds of ed59119 and 6d18003 ran alternately on 32 vCPUs of an AMD EPYC with AVX2. Each time is for `run` and `verify` with seed 5, and every run is listed.

| flood | build | seconds | CPU seconds | steps | billion updates |
| --- | --- | --- | --- | --- | --- |
| `county` | 0.4.0 | 15.72, 15.08, 15.10 | 459, 440, 442 | 6,194 | 10.7 |
| | scheme 5 | 31.90, 30.90, 29.29 | 897, 896, 882 | 6,484 | 21.2 |
| `river` | 0.4.0 | 14.12, 14.28, 14.11 | 347, 353, 350 | 44,513 | 7.5 |
| | scheme 5 | 17.18, 16.98, 16.18 | 432, 429, 408 | 50,021 | 8.3 |

After the fixes for the film, the edges and breaches, ed59119 and f661a22 ran in the same way. The later limit on steps while a storm builds is not in these.

| flood | build | seconds | CPU seconds |
| --- | --- | --- | --- |
| `county` | 0.4.0 | 15.91, 13.41, 14.30 | 461, 389, 406 |
| | f661a22 | 32.66, 28.20, 32.06 | 979, 847, 913 |
| `river` | 0.4.0 | 14.00, 13.22, 13.78 | 348, 329, 344 |
| | f661a22 | 18.94, 18.53, 19.01 | 481, 473, 482 |

With that limit, and the shorter steps before rain eases on soaking ground, ed59119 and 700252c gave:

| flood | build | seconds | CPU seconds |
| --- | --- | --- | --- |
| `county` | 0.4.0 | 15.74, 15.52, 13.78 | 456, 451, 397 |
| | 700252c | 36.02, 33.71, 32.66 | 1,019, 1,007, 979 |
| `river` | 0.4.0 | 13.88, 14.72, 13.80 | 344, 362, 344 |
| | 700252c | 20.34, 18.51, 18.28 | 514, 470, 466 |

A tester counted up to 4.3 times 0.4.0's updates in light showers.
