# What the flood's right answers cost

Scheme 5 [is stable in a current](bug-unstable-uniform-river.md), and [lets fewer cells wait](bug-long-steps-raise-peaks.md). These are counts, on seed 1, so they don't
depend on the machine.

| flood | steps: 0.4.0 | scheme 5 | million updates: 0.4.0 | scheme 5 |
| --- | --- | --- | --- | --- |
| `county`'s storm on 1,024 by 1,024 cells | 4,248 | 4,425 | 480 | 1,127 |
| `small-river` | 22,902 | 25,733 | 959 | 1,089 |

A river pays for the faster signal. A storm pays for the rule on waiting, since most of its cells hold only a few millimetres. Each update also has a division and a store more, and
each face a division.
