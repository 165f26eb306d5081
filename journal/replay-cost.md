# What saves and replay cost, and the defaults that follow

The tables are in [the figures of the releases](release-figures.md#what-safety-costs). This is how they led to the defaults.

## Replay or roll-back

Both are built, and `--recovery` chooses. With a save every 2 s on 8 nodes:

| workload | no fault, % longer: replay | roll-back | seconds that a loss added: replay | roll-back | % of tasks redone: replay | roll-back |
| --- | --- | --- | --- | --- | --- | --- |
| flood, 4,096 x 4,096 | 2.1, noisy | 8.0, noisy | 1.4 | 2.6 | 0.6 | 7.0 |
| `basin` | 4.9 | 2.2 | 0.6 | 2.7 | 1.8 | 18.0 |
| `cholesky` | 1.4 | 2.0 | 0.2 | 1.3 | 0.8 | 7.0 |
| `ensemble` | -0.3 | 0.8 | 0.7 | 1.0 | 1.0 | 7.3 |
| `transpose` | 1.0 | 3.5 | 0.4 | 1.8 | 1.7 | 10.0 |

Replay is the default. Its price is within the noise of five runs, and it redoes a sixth to a twelfth as much on 8 nodes.
Before the changes below, saving cost the flood 6.4%, `basin` 6.8% and `transpose` 7.8%.

Some measurements failed. The flood ran at about half its usual speed on the quiet machine, and varied from 19 to 27 s
without saves, for a reason that was not found. Its runs at the default interval then overran their time. A last try at
that interval, on a crowded machine, gave two pairs for each workload: -1.5 and 42.6% for the flood, -2.1 and 37.7% for
`basin`, -5.6 and 37.2% for `cholesky`, with 6 to 16 saves. All three ran at once, beside other work, and the runs without
saves differed by a fifth, so these settle nothing.

## A budget that always overflows

`transpose` sends 170 MB a second from each node, so the 256 MiB budget filled after each cut and was dropped before the
next. The pump threads took 17.5 CPU seconds with replay and 12.7 without (medians of three), since every message then
goes through memory that is not in cache. Now a node that overflows twice in a row sits out 1, 3, 7 and then 15 intervals,
which brought the pumps to 12.4. That was on a crowded machine, in runs of 7 to 14 saves. On a quiet one, with 7 saves,
replay still cost that list 6 points more than roll-back.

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

## A budget that follows memory

The budget was first 256 MiB, and `transpose` then rolled back in 6 of 10 losses. Three remedies were built. These are CPU
seconds by `perf` over all 8 nodes, two runs each, of about 78 in all. The machine was too crowded for wall times.

| way | saves | keepers and spill, CPU s | peak MiB a node |
| --- | --- | --- | --- |
| 256 MiB, overflowing | 6 | about 1.5 | 308, 309 |
| commit "Try saving as soon as half of the replay budget is used" | 16, 20 | 4.5, 6.0 | 307, 252 |
| commit "Try spilling kept versions that are over the replay budget, in place of early saves" | 6, 5 | about 3.3, 3.7 | 304, 315 |
| a budget of 1 GiB | 5, 4 | about 1.1 | 498, 470 |

Early saves cost the most, and in one run still reached the budget. Spilling costs less, but takes a disk's bandwidth and
breaks the bound of two saves on disk. The larger budget costs memory, and the first touch of it: about 3 CPU seconds here,
of which the overflowing budget already paid a part. No losses were run with the first two.

So the cap went, and the budget is a quarter of `--memory`. No fixed figure could be right: what must be kept is traffic times
the interval, and the default interval grows with the state.

## The interval

By `perf`, a save of the flood's 550 MB took 0.8 to 0.9 CPU seconds in the keepers' threads, or 1.5 ms a MB for both copies.
For 70 MB a node every 2 s, that alone was 5% of a core, and the runs agreed. It is now 3%. So no fixed short interval is nearly free, and the
default stays at 20 times the last save's duration, which cost under 1% on `basin` and `cholesky`.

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

## What did help

Call stacks showed that hashing was under a tenth of a save. The rest was the kernel clearing, copying and tracking pages.
These are the keepers' CPU ms for each MiB of the flood, both copies, from one run of five or six saves each.

| step | backup's thread | sending thread | all |
| --- | --- | --- | --- |
| before | 0.58 | 0.37 | 1.34 |
| `O_DIRECT` on the backup, gathered with `memcpy` | 0.90 | 0.41 | 1.70 |
| gathered in a huge page with non-temporal stores | 0.46 | 0.31 | 1.10 |
| `sendfile` | 0.57 | 0.11 | 1.03 |
| Reno chosen before `connect` | 0.37 | 0.09 | 0.87 |

On `basin`, three runs each in turn, it went from 1.42 (1.41 to 1.47) to 0.96 (0.90 to 0.98).

- `O_DIRECT` first made it worse: the copy into the 2 MiB buffer took 0.34 ms a MiB. In a small test the same copy took
  either 0.03 or 0.4 from one trial to the next, and 0.04 every time with non-temporal stores. The likely cause is that the
  host reads the buffer on another die, whose cache then holds the lines.
- `sendfile` moved cost to the receiver, inside the kernel's transmit path. Loopback sockets were switched from BBR to Reno
  after they had connected, and still seemed to set a timer for each packet, which is dear in a virtual machine.
- The owner still writes through the page cache, because its tasks wait for that write and the copy is read from there.

Between machines the link is encrypted, so only the backup's part of the gain applies. That was not measured by itself.
