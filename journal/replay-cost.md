# What saves and replay cost, and the defaults that follow

The tables are in `docs/performance-safety.md`. This is how they led to the defaults.

## Replay or roll-back

Both are built, and `--recovery` chooses. With a save every 2 s on 8 nodes:

| workload | no fault, % longer: replay | roll-back | % of tasks redone after a loss: replay | roll-back |
| --- | --- | --- | --- | --- |
| flood, 4,096 x 4,096 | 6.4 | 7.5 | 1.6 | 20.9 |
| `basin` | 6.8 | 4.6 | 1.5 | 12.5 |
| `cholesky` | not measured | not measured | 1.5 | 9.1 |
| `ensemble` | 0.2 | -0.6 | 0.6 | 5.0 |
| `transpose` | 7.8 | 1.3 | 3.7 | 7.4 |

Replay is the default. Where halos are all that moves, its price is within the noise of three runs, and it redoes about an
eighth as much on 8 nodes. On `basin` a loss added 0.4 s against 1.4 s. The all-to-all list is where it loses.

## A budget that always overflows

`transpose` sends 170 MB a second from each node, so the 256 MiB budget filled after each cut and was dropped before the
next. The pump threads took 17.5 CPU seconds with replay and 12.7 without (medians of three), since every message then
goes through memory that is not in cache. Now a node that overflows twice in a row sits out 1, 3, 7 and then 15 intervals,
which brought the pumps to 12.4. That was on a crowded machine, in runs of 7 to 14 saves. On a quiet one, with 7 saves,
replay still costs that list 6 points more than roll-back.

## A small state with much traffic

On Missoula over 16 nodes, each node has 3 MB of state and sends 70 MB of rims a second. The first save was due after 2.5 to 5 s,
so each kept 130 to 190 MB, all in fresh pages. One proposal was to cap the budget at the node's own state, which would have
turned every loss there into a roll-back. A save of 3 MB is nearly free, so the default now saves early instead, once kept
versions are over half of a node's peak memory. Five runs each, in turn:

| | seconds | peak MiB a node | saves |
| --- | --- | --- | --- |
| `--save-every never` | 2.40 (2.39 to 2.51) | 13 | 0 |
| before | 2.70 (2.47 to 4.17) | 131 to 194 | 0 or 1 |
| saving early | 2.48 (2.43 to 2.55) | 37 to 41 | 6 |

The budget stays at 256 MiB: no run of `basin`, `cholesky` or `ensemble` had to roll back, and `transpose` would need
over 400 MiB to gain from it.

## The interval

By `perf`, a save of the flood's 550 MB took 0.8 to 0.9 CPU seconds in the keepers' threads, or 1.5 ms a MB for both copies.
For 70 MB a node every 2 s, that alone is 5% of a core, and the runs agree. So no fixed short interval is nearly free, and the
default stays at 20 times the last save's duration, which cost 1% or less on `basin` and `cholesky`.

## What did not help

These are the keepers' CPU seconds for each save of the flood, in two runs each. The machine was too crowded for wall times.

| change | CPU s a save |
| --- | --- |
| none | 0.94, 0.91 |
| backups written with `RWF_DONTCACHE` (commit "Try writing backups past the page cache") | 0.93, 0.97 |
| CUBIC in place of BBR | 0.82, 1.02 |
| `SCHED_BATCH` for the copying threads | 0.90, 0.94 |
| nice 10 for them | 1.14, 0.93 |
| socket buffers of 200 kB | 0.89, 0.84 |

None was kept. A lower priority can't show in CPU time, and its effect on wall time is still unmeasured. It would make
saves last longer on busy cores, and a loss costs more the longer they last.

Compression does not pay. On a flood's saved file, LZ4 shrank it 1.21 times at 1.3 GB/s and zstd 1.34 times at 0.3 GB/s, which
is more CPU than the bytes saved would have cost. Dry blocks, which would shrink well, are zeros and already free.

Untried: `sendfile` from the owner's file on loopback, where the sending thread is about 30% of a save's CPU.
