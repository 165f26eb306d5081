# The figures of releases 0.1.0 and 0.2.0

These are the measurements that the manual of 0.2.0 (commit 6420355) gave, in its words. "This release" and "now" mean 0.2.0. The tables
that say so, and those for small tiles, many nodes and the leader, were measured on 0.1.0 (commit 0cfd5a2) and not again.
Mixing two releases on four pages made it hard to tell what held, so [the manual](../docs/performance.md) now has one page, for one commit.

## Performance

These figures are from one machine, with nodes talking over loopback TCP and [lending large tiles](../crates/core/README.md#within-a-machine).
[Benchmarks](../bench/README.md) has the method. Figures are medians of three runs, with the range in brackets, unless a
table says otherwise. [Separate machines](release-figures.md), [what safety costs](release-figures.md) and
[Python](release-figures.md) have their own pages.

| machine | a virtual machine with 32 vCPUs of AMD EPYC, which behave like 16 cores of two threads |
| --- | --- |
| A | Zen 4, with AVX-512 |
| B | Zen 3, with AVX2 only |

### The flood solve

Missoula is 714 x 975 cells of real terrain, under 50 mm/h of rain for one of two hours. Saving is on. Rates are in
millions of cell updates a second.

```sh
ledgerline run --out out flood missoula.toml && ledgerline verify out flood missoula.toml
```

| those two commands on 8 vCPUs with AVX-512, seven runs each in turn | seconds | CPU seconds |
| --- | --- | --- |
| this release | 2.82 (2.70-3.04) | 20.6 |
| 0.1.0, with simpler equations | 2.93 (2.78-3.29) | 20.8 |
| the first version, commit 19c1bec5a6b0 | 4.07 (3.73-4.86) | 23.7 |

The next two tables are of 0.1.0. The full equations take 4,661 steps, and 1.13 times as long on one core and 1.01 times on 16 nodes, with
AVX2 ([the comparison](flood-full-equations.md#speed)).

```sh
bench/run.py flood --terrain missoula_valley.tif
```

| Missoula, 5,809 steps | seconds on A | rate on A | seconds on B | rate on B |
| --- | --- | --- | --- | --- |
| one core | 12.6 (12.5-13.1) | 321 | 22.6 (22.6-22.8) | 179 |
| one core, AVX2 | 18.1 (17.7-18.6) | 224 | | |
| 16 nodes of one worker | 1.73 (1.70-2.08) | 2,343 | 2.85 (2.65-3.15) | 1,418 |
| 16 nodes of two workers | 1.72 (1.60-1.94) | 2,348 | 1.81 (1.73-3.32) | 2,238 |
| Landlab, one core, 300 steps | | 12.7 (12.0-12.8) | | |

Other work shared A during these runs, and Landlab's figure is from a separate round. It has reached 20 to 29 on another
machine of this kind. On B, sixteen nodes are 12.5 times one core with two workers each, and 7.9 times with one, since all
go at the pace of the slowest thread. Missoula is cut into 32 blocks, whose halos cost one core about a tenth more than 16
would.

| case, on B | figure |
| --- | --- |
| rain on 8,192 x 8,192 cells, 24 nodes | 68.2 s (67.1-74.0) in all, at a rate of 3,143 (3,095-3,204) |
| that rate, as a share of 24 times one core's in cache | 80% (77-94). The core's own rate varied: 163 (138-169) |
| start, terrain, maps and stop for that grid | 1.44 s (1.39-1.50) |

#### Against MPI, and a river

These figures are of the full equations, on B, in seconds. The MPI solver is tuned by hand, has the simpler local-inertial
equations, saves nothing and writes one raw map. Ours are for `run` and `verify`, with default options.

```sh
bench/run.py mpi river --peers DIR --terrain missoula_valley.tif
```

| storm on 8 vCPUs | Ledgerline | MPI | its time over ours |
| --- | --- | --- | --- |
| Missoula | 4.65 (4.63-4.87) | 3.74 (3.57-3.81) | 0.80 |
| Missoula mirrored to 17 million cells, for 40 minutes | 29.3 (28.6-32.0) | 13.5 (12.6-14.2) | 0.46 |

The [river](../bench/floods.py) on 12 nodes of one worker takes 36 to 44 s in five runs, and sends 8.2 GB. 0.1.0 takes 71 and
85 s, and sends 79 GB. On one core, neither had finished after 300 s.

### The runtime

StarPU-MPI 1.3.10 and Ledgerline take turns on B, with 8 nodes of one worker (2 for `pair`) and saving off. StarPU is
shown at the better of its plain and hand-pruned forms over TCP. Memory is the most MiB resident in all nodes. Our `mix`
kernel is about 1.4 times as fast as theirs in cache, which is part of the lead.

```sh
bench/run.py runtime --peers DIR --rivals tcp tcp-pruned shm shm-pruned
```

| list | Ledgerline, s | StarPU TCP, s | ratio | StarPU shared memory, s | MiB: ours, StarPU's |
| --- | --- | --- | --- | --- | --- |
| `basin size=65536` | 0.073 (0.073-0.079) | 0.172 (0.145-0.183) | 2.4 | 0.181 | 191, 242 |
| `cholesky n=96 size=8192` | 0.099 (0.095-0.118) | 0.315 (0.305-0.355) | 3.2 | 0.240 | 241, 313 |
| `zipf` | 0.531 (0.523-0.541) | 2.66 (2.47-2.94) | 5.0 | 2.61 | 386, 931 |
| `pair` | 0.229 (0.216-0.254) | 1.10 (0.95-1.28) | 4.8 | 0.916 | 114, 632 |
| `skip` | 0.725 (0.707-0.786) | 1.45 (1.43-1.99) | 2.0 | 1.39 | 524, 475 |
| `basin`, 2 MiB | 1.64 (1.56-1.94) | 2.89 (2.32-2.96) | 1.8 | 2.57 | |
| `cholesky`, 2 MiB | 0.530 (0.529-0.748) | 0.897 (0.892-1.16) | 1.7 | 0.808 | |
| `fanout`, 2 MiB | 0.122 (0.117-0.127) | 0.268 (0.264-0.344) | 2.2 | 0.239 | |
| `exchange`, 2 MiB | 0.379 (0.376-0.385) | 1.44 (1.35-1.49) | 3.8 | 0.951 | |
| `transpose`, 2 MiB | 0.490 (0.486-0.543) | 1.15 (1.08-1.43) | 2.4 | 0.762 | |
| `ensemble` | 0.143 (0.133-0.147) | 0.535 (0.524-0.608) | 3.7 | 0.445 | |
| `ragged` | 0.841 (0.816-0.930) | 1.97 (1.90-2.21) | 2.3 | 1.19 | |
| `pipeline` | 0.437 (0.435-0.441) | 0.873 (0.784-1.20) | 2.0 | | 446, 140 |
| `butterfly` | 0.098 (0.091-0.100) | 0.268 (0.254-0.271) | 2.7 | | 161, 192 |
| `wavefront` | 0.146 (0.143-0.156) | 1.53 (1.48-1.56) | 10.5 | | 209, 297 |
| `transpose` | 0.325 (0.320-0.341) | 0.878 (0.827-0.914) | 2.7 | | 537, 352 |

The rows with no memory figure are from a later round on 32 vCPUs, against StarPU's plain form alone. The other shared-memory
times are of its pruned form. `basin` and `cholesky` with 2 MiB tiles are bound by memory bandwidth in the kernel, and tiny
tasks by about 2 µs of bookkeeping each, mostly cache misses.

| measure | Ledgerline | StarPU |
| --- | --- | --- |
| skipping a task, as the last of 600 nodes (StarPU: of 8), on B | 33 ns (33-35); on A, 17 | 283 ns (266-333) |
| memory for a tile that doesn't concern the node | 26 bytes | 4,159 bytes |
| the shortest `stencil` task that keeps workers half busy, on B | 148 µs (129-165) | 319 µs over TCP, 157 in shared memory, in a separate round |

Dask's distributed scheduler, one run each on 16 vCPUs of A while other work ran (`--rivals dask`):

| list | Ledgerline, s | Dask, s |
| --- | --- | --- |
| `basin size=65536` | 0.15 | 23.4 |
| `cholesky n=96 size=8192` | 0.20 | 52.1 |
| `pair` | 0.19 | 53.7 |
| `basin`, 2 MiB | 1.42 | 24.7 |
| `cholesky`, 2 MiB | 0.83 | 5.13 |
| `fanout`, 2 MiB | 0.32 | 5.49 |

### Many nodes

| nodes, with one task each (`bench/run.py start`, on B) | 8, with none | 10 | 100 | 300 | 1,000 |
| --- | --- | --- | --- | --- | --- |
| seconds to start, run and stop | 0.055 | 0.064 | 0.20 | 0.48 | 2.1 |

On A (`bench/run.py scale cluster`). All but the first row shared the machine with other work, and the next two are single
runs:

| case | figure |
| --- | --- |
| 1,000 idle nodes | 0.19 of a core in all, and 1.5 MiB each |
| `fennmoor size=16384`: 3 million tasks on 600 and 1,000 nodes | 10.2 and 8.2 s. An owner lost at task 2.4 million redoes 0.14% and 0.07% |
| a billion tasks on 24 nodes | 719 s, in 27 to 32 MiB a node. A node lost at 950 million is back at work in 21 s |

#### The queue

`bench/run.py queue`: 40 clients submit 200 runs of 1 to 32 nodes and 1 to 30 s to 32 cores, and the leader is killed. Tasks
sleep. These are the mean and range of 12 seeds that the queue was not tuned on, run at once on one 32-vCPU machine at a load
average of 19 to 46. Every run completed once and was right.

| measure | figure |
| --- | --- |
| runs an hour | 2,047 (1,634-2,455) |
| cores busy in a task | 88.6% (86.3-91.3) |
| the rest: free while runs wait; starting and collecting; between tasks; after the last start | 6.1%; 2.8%; 1.5%; 0.9% |
| seconds of waiting: median; worst, which is near the whole batch's length | 46 (31-63); 342 (278-413) |
| the same for runs of up to 4 nodes | 13 (8-23); 52 (37-73) |
| the longest wait for a modeler's first start | 66 (49-103) |

#### The registry's leader

`bench/run.py leader`: rings of 0.1 s sleeping tasks that save every 2 s, with 4 nodes on each stand-in machine. One run
each, on the same machine while it was busy with other work. Counts are for one second.

| runs x nodes | frames in | messages in | messages out | kB in | kB committed | the leader's cores |
| --- | --- | --- | --- | --- | --- | --- |
| 1 x 100 | 128 | 547 | 37 | 41 | 6.5 | 0.025 |
| 1 x 600 | 457 | 1,503 | 222 | 114 | 40 | 0.047 |
| 1 x 1,000 | 767 | 2,446 | 368 | 184 | 67 | 0.069 |
| 50 x 12 | 881 | 1,538 | 898 | 125 | 42 | 0.17 |

## Performance on separate machines

The machines are AMD EPYC virtual machines on shared hosts, with 4 GiB a core. A round trip takes 2 to 3 ms. Their traffic
goes through tunnels that use their cores, at about 80 MB/s a stream, so a real network should do better. Their speed
differs by a factor of two or more, and changes by the minute. One more machine, of 4 cores, submits, fetches and verifies.

### A flood on 100 machines

```toml
terrain = { seed = 21, rows = 24576, cols = 25600, cell_m = 30 }   # 629 million cells
duration_s = 10000
rain_mm_h = 20
solver = { max_dt_s = 1 }                                          # so 10,000 steps
```

```sh
ledgerline submit --out out flood storm.toml && ledgerline verify out flood storm.toml
```

Every cell is wet. No option is set, so each machine of 8 vCPUs runs one node, and saving is on. Figures are medians of
three runs, with the range. All six runs gave the same tiles.

| | no fault | a machine destroyed with its disk |
| --- | --- | --- |
| **seconds from submit to verified result** | **102** (102-104) | **123** (119-128) |
| to compute | 70.6 (67.6-73.1) | 92.9 (89.3-95.4) |
| to start, and to store the results twice | 4.9 (3.7-5.2) | 4.6 (4.5-5.2) |
| to fetch the rest of 8 GB of maps | 24 (23-25) | 23 (22-24) |
| to verify | 3.9 (2.1-4.1) | 2.7 (2.6-3.3) |
| saves | 6 to 8 | 9 to 11 |
| % of the tasks redone | 0 | 13 (7-15) |
| the most tile data in a node, MiB | 635 | 648 |

The machines were destroyed 45, 55 and 64 s after the submit, in runs on 99, 100 and 98 machines, of a slightly later build.
No cores are free, so all nodes go back to the last save to [share the lost work](../crates/coordinator/README.md#a-lost-machine). Fetching is bound by the one client.
0.1.0 took 118 s with `--nodes 600`, for simpler equations and one save.

### Floods on twelve machines

```sh
bench/standing_floods.py county    # or river, or storm
```

The machines have 8 vCPUs of Zen 5, and each runs one node of 7 workers. Seconds are from submit to verified result, with
saving on. Ranges are of three runs, which gave the same maps. The rest are single runs.

| [flood](../bench/floods.py) | one machine | default options | times one machine | workers busy | GB between nodes | MB of maps |
| --- | --- | --- | --- | --- | --- | --- |
| *county*: rain on 17 million cells, 6,355 steps | 99.4 | 15.1 (14.1-15.3) on 12 machines | 6.6, and 8.2 in computing | 79% | 4.1 | 200 |
| *river*: 1 million of 67 million cells get wet, 44,785 steps | 35.0 | 24.2 (23.4-24.2) on 4 machines | 1.4 | 41% | 3.6 | 19 |
| *storm*: rain on 75 million cells, 10,000 steps | | 68.2 on 12 machines | | 86% | 12.1 | 998 |

The gigabytes count zeros, which are not sent. *County* goes at the pace of its slowest machine, and spends 4 s outside
computing. *River* waits for a trip between machines after every 15 steps, so more than four machines make it no faster.
[The journal](flood-scaling.md) has the limits, and 0.1.0's figures.

### A task list on 600 nodes

[`fennmoor`](#three-million-tasks-on-160-gib), with `--nodes 600` and no other option, ran once on 97 machines of 8 vCPUs. A machine was destroyed at
70% of the tasks. It took 237 s from submit to verified result, with 9 saves. Only the six lost nodes restarted, and 0.3% of the tasks were redone.

### Saves and lost machines

[What safety costs](#on-separate-machines) has these.

### Release 0.1.0 on 600 nodes

| cluster | machines | cores each | nodes each |
| --- | --- | --- | --- |
| roomy | 100 | 8 | 6 |
| crowded | 150 | 2 | 4 |

These figures come from `bench/standing.py`, and are single runs unless a range is given. Those of 2-core machines are from
slightly earlier builds, which [the journal](separate-machines.md) names.

#### Scaling of a flood

The storm above with `--nodes`, also on smaller grids, with the same cells for each machine. The figure for 8 machines is the median of four
separate clusters.

![Milliseconds a step, and efficiency, from 8 to 150 machines](scaling.png)

| machines | 8 | 16 | 32 | 48 | 64 | 100 | 150 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| roomy: ms a step | 5.56 (5.19-5.80) | 5.31 | | 5.68 | | 6.05 | |
| efficiency | | 105% | | 98% | | **92%** | |
| crowded: ms a step | 13.8 (12.3-15.3) | 14.2 | 17.0 | | 17.4 | | 19.4 |
| efficiency | | 98% | 81% | | 80% | | **71%** |

A run goes at the pace of its slowest machine. On the crowded cluster that one has no idle time, while the median machine
idles for 40% of it.

#### Three million tasks on 160 GiB

`fennmoor` has 80,000 tiles of 2 MiB and 2,996,008 tasks. Its tasks compute on the roomy cluster (`work=2800000`), and
sleep on the crowded one (`sleep_us=15000`).

```sh
bench/shapes.py fennmoor work=2800000 > fennmoor.jsonl
bench/standing.py --options '--nodes 600 --save-every 30' --out out tasks fennmoor.jsonl
```

In the second run of each pair, a machine was destroyed with its disk at task 2.4 million. The measured lists came from
another generator of this shape, with an independent checker. It found all four runs right, and the transfers of those
without a fault exact.

| | roomy | with the loss | crowded | with the loss |
| --- | --- | --- | --- | --- |
| **seconds from submit to verified result** | **220** | 218 | 248 | 260 |
| to compile 540 MB of list, and upload it | 7.6 | 2.3 | 4.7 | 1.7 |
| to ship it, start the nodes and fill the tiles | 6.1 | 1.1 | 6.9 | 1.8 |
| to compute | 198 | 207 | 231 | 248 |
| to fetch, and verify | 3.6, 4.1 | 3.4, 3.7 | 2.0, 3.1 | 2.6, 4.0 |
| **seconds that the loss added to computing** | | **8.8** | | **17.5** |
| tasks redone | 0 | 4,690 (0.16%) | 0 | 2,888 (0.10%) |
| saves | 5 | 4 | 7 | 6 |
| seconds a save | 22 to 35 | 20 to 28 | 14 to 23 | 17 to 21 |
| the most tile data in a node, MiB | 383 | 387 | 390 | 392 |
| the registry's leader: frames and messages in, a second | 255, 699 | 256, 723 | 372, 723 | 373, 734 |
| its commits a second, and their kB | 0.10, 2.7 | 0.12, 3.0 | 0.12, 3.1 | 0.12, 3.2 |

The second runs start sooner because the machines already hold the list. On one crowded machine that was sampled, nodes
peaked at 440 MiB resident and the agent at 17 MiB, and the disk held 4.8 GiB. The loss was noticed after 4 s, and the
lost nodes ran again, with all copies made again, 7 s later.

## What safety costs

### On separate machines

Twelve virtual machines of 8 vCPUs, with no option set, so each has one node of 7 workers and no cores are free. Their traffic goes
through tunnels, which use their cores and give one connection 30 to 220 MB/s, depending on the pair.

```sh
bench/shapes.py basin cols=48 rows=16 sweeps=120 work=2200000 > basin.jsonl
bench/shapes.py cholesky n=40 p=3 q=4 work=40000000 > cholesky.jsonl
bench/standing_saves.py --fetch 'flood storm.toml' '--save-every never flood storm.toml' 'tasks basin.jsonl'
```

The storm is 5,500 s of `rain_mm_h = 20` with `max_dt_s = 1`, on generated terrain of 8,192 x 9,216 cells of 30 m. The river is 13,000 s of
60,000 m3/s along 3 km of the west edge, into 4,096 x 8,192 dry cells of 10 m with `manning = 0.03`. The measured lists came from another
generator of those shapes. Each run is listed, so **only the storm has three**.

| | storm | river | `basin` | `cholesky` |
| --- | --- | --- | --- | --- |
| seconds without saves | 29.0, 30.8, 29.5 | 18.6 | 28.5 | 35.3 |
| seconds by default | 31.7, 32.2, 32.9 | 20.7 | 29.6 | 37.0 |
| % longer | 9, 5, 12 | 11 | 4 | 5 |
| saves, and seconds for the last | 4; 2.7 to 3.2 | 11; 0.3 | 7; 0.8 | 8; 0.6 |
| least % of the tasks done that was saved, after 15 s | 59, 58, 60 | 82 | 68 | 73 |
| the most tile data in a node, MiB: without saves, by default | 367; 573 to 600 | 150; 193 | 218; 320 | 222; 266 |
| a machine cut off, at % of the tasks | 65, 76, 76 | over 99 | 74 | 90 |
| seconds that it added | 18.0, 11.8, 12.8 | 1.3 | 12.0 | 3.7 |

The lists' runs without saves are from half an hour before the others. For each workload, a run with a loss was compared with one without saves, and had
the same tiles. A loss in the storm takes 2 s to notice, 2 s to restore the lost node and 4 s to [spread its work](../crates/coordinator/README.md#a-lost-machine).
The rest is the work since the last save, and the missing machine. In runs this short, keeping half of the work saved decides the interval,
so the storm's saves cost more than the 2.5% that longer runs aim at. Machines with free cores, full 2-core
machines and a lost leader have not been measured with these defaults.

One run of that storm for 90,000 s took 554 s, with a machine destroyed at 78%. That is about 13% more than its earlier pace would have
taken. It made 40 saves, at least 62% of the work done was always saved after 20 s, and 2.6% of the tasks were redone.

### On one machine

These figures are of release 0.1.0, with a fixed interval.

```sh
bench/run.py safety --cores 8 --repeats 5
```

Every run is `ledgerline run` on one machine, with 8 nodes of one worker on 8 cores, so saves get no spare core. The
machines are AMD EPYC virtual machines with 32 virtual cores and one ext4 disk. Up to four such measurements ran at once
on separate cores, and shared the disk. Times are `run_seconds`: medians, with the range in brackets. Every run's tiles
equal those of a run without faults. `bench/safety_tables.py` defines the workloads.

| workload | what it is | MiB that a save sends, over all nodes |
| --- | --- | --- |
| flood | the solver, under rain on 4,096 x 4,096 cells | 550 |
| `basin` | 320 blocks of 2 MiB that swap rims | 690 to 880 |
| `cholesky` | 300 tiles of 2 MiB | 350, of up to 600 |
| `ensemble` | 64 independent members | 17, of 64 |
| `transpose` | all to all, 170 MB a second from each node | 350 |

#### Saves without a fault

Each run is compared with one under `--save-every never` just before it.

| `--save-every 2`, five runs | without saves, s | % longer | with `--recovery roll-back` | fewest saves |
| --- | --- | --- | --- | --- |
| flood | 23.4 (18.6 to 27.1) | 2.1 (-11.6 to 12.0) | 8.0 (-16.0 to 32.7) | 9 |
| `basin`, 144 sweeps | 15.4 (15.1 to 15.7) | 4.9 (1.5 to 8.0) | 2.2 (0.0 to 8.1) | 7 |
| `cholesky` | 13.2 (13.1 to 13.3) | 1.4 (0.5 to 2.9) | 2.0 (1.5 to 2.5) | 6 |
| `ensemble` | 13.1 (13.1 to 13.3) | -0.3 (-2.6 to 0.8) | 0.8 (-1.5 to 1.1) | 6 |
| `transpose` | 12.2 (11.9 to 12.4) | 1.0 (-2.2 to 2.6) | 3.5 (0.1 to 4.3) | 5 |

The flood's own time varied by far more than saves cost, so its row does not settle that cost. By `perf`, the threads
that save it took 3.1% of the CPU time of another run, of 13 s and six saves.

A save costs 0.9 to 1.0 ms of CPU for each MiB that changed, for both copies on one machine. Between machines, encryption
adds to that. To stay under 5% with a fixed interval, allow more than 2 s for each 100 MiB of a node's state.

Replay also costs memory: a node keeps what it has sent since the last save. That is up to about 50 MiB for the flood and
430 MiB for `transpose`.

#### A lost owner

One node is killed and its disk deleted, at points spread from 70 to 90% of a run that saves every 2 s. There are ten
runs with replay and three with roll-back. The flood's runs lasted about twice as long as the others' 13 s, and varied
by seconds without any loss.

| workload | recovery | seconds added | % of tasks redone | two copies again, s | peak disk, MiB | fewest saves |
| --- | --- | --- | --- | --- | --- | --- |
| flood | replay | 1.4 (-3.5 to 2.7) | 0.6 (0.4 to 1.1) | 0.3 (0.2 to 1.1) | 2,471 | 10 |
| | roll-back | 2.6 (2.5 to 5.3) | 7.0 (4.6 to 8.1) | 0.6 (0.5 to 0.9) | 2,192 | 13 |
| `basin` | replay | 0.6 (-0.2 to 1.5) | 1.8 (0.5 to 3.0) | 0.7 (0.4 to 1.0) | 3,065 | 5 |
| | roll-back | 2.7 (2.3 to 3.5) | 18.0 (12.3 to 19.4) | 1.1 (1.0 to 1.2) | 3,059 | 7 |
| `cholesky` | replay | 0.2 (-0.2 to 0.5) | 0.8 (0.3 to 1.6) | 0.4 (0.3 to 0.7) | 2,036 | 6 |
| | roll-back | 1.3 (0.5 to 1.9) | 7.0 (1.5 to 10.4) | 0.5 (0.4 to 0.9) | 2,032 | 6 |
| `ensemble` | replay | 0.7 (0.4 to 1.6) | 1.0 (0.0 to 1.7) | 0.1 (0.1 to 0.3) | 150 | 6 |
| | roll-back | 1.0 (0.2 to 1.8) | 7.3 (1.5 to 11.9) | 0.1 (0.1 to 0.2) | 144 | 6 |
| `transpose` | replay | 0.4 (-0.3 to 1.3) | 1.7 (0.5 to 2.5) | 0.4 (0.2 to 1.2) | 1,379 | 5 |
| | roll-back | 1.8 (0.8 to 1.8) | 10.0 (3.3 to 11.0) | 0.6 (0.6 to 0.7) | 1,358 | 6 |

Replay fell back to a roll-back in none of its 50 runs, so only the lost node redid tasks.

#### A node lost every 10 s

One run each, saving every 2 s, against a run with neither saves nor losses.

| workload | without, s | with, s | losses | ratio | peak disk, MiB | saves |
| --- | --- | --- | --- | --- | --- | --- |
| flood | 85.4 | 86.2 | 8 | 1.01 | 2,225 | 40 |
| `basin` | 44.1 | 50.7 | 5 | 1.15 | 3,413 | 20 |
| `cholesky` | 39.6 | 42.9 | 4 | 1.08 | 1,696 | 20 |

The flood's ratio is as uncertain as its time.

#### Disk use

The peaks above are over all disks. Two saves in two copies come to four times a save: 2,200 MiB for the flood. Saves differ in size,
and the peak follows the two largest in a row. One in a flood's last moments can be half as large again, and those of
`basin` and `transpose` hold up to 32 MiB a node of overwritten versions that readers have yet to pass.
[Storage](../crates/saves/README.md#deleting) has the rule and its exceptions.

## Performance from Python

Measured on a shared AMD EPYC virtual machine with 32 virtual cores, with Python 3.11, NumPy 2.4 and Dask 2027.1, after
`pip install . 'dask[array,distributed]'`. Figures are medians, with the range in brackets.

### Heat diffusion against dask.array

```sh
taskset -c 0-7 python bench/python/against_dask.py --only nodes "threads overlap tuned"
```

`examples/python/heat.py` takes 100 steps on 4,096 x 4,096 doubles, in 64 blocks of 2 MiB. Dask runs the same NumPy
expression on the same blocks and the same 8 cores, with `overlap` and `map_blocks`, and persists every 10 steps. The
script checks that all the answers are equal. Dask gets the `malloc` limits that Ledgerline sets, which speed it up.
Three runs each, in turn, on a busy machine, with the kernel not declared pure:

| | seconds for the steps | for the whole command |
| --- | --- | --- |
| Ledgerline, 8 nodes, saving on | 1.8 (1.5 to 4.8) | 2.8 (2.3 to 6.0) |
| Dask, 8 threads | 29.2 (28.5 to 35.0) | 30.9 (29.8 to 36.9) |

That is 16 times as fast for the steps, and 11 times for the whole command. Ledgerline updates a
block in place and copies only its rims, while Dask builds a padded copy of each block in each step. The run is short, so
it says little about the cost of saves. The script also has Dask's distributed scheduler and its plain slicing, both of
which were slower than threads in a shorter trial.

### The examples

```sh
python bench/python/examples.py --repeats 3 --options '--nodes 4' --build OLD_COMMAND OLD_CHECKOUT --build ledgerline .
```

Seconds for the whole command on 4 nodes, on a quiet machine. Each figure is the median of three rounds of three runs, with the range of all nine.

| example | 0.1.0, one worker a node | now | 0.1.0, the default 8 workers | now | now, with kernels declared pure |
| --- | --- | --- | --- | --- | --- |
| heat | 1.01 (0.93 to 1.27) | 1.04 (0.94 to 1.36) | 1.25 (1.01 to 1.41) | 1.05 (0.92 to 1.17) | 1.10 (1.04 to 1.42) |
| ensemble | 0.39 (0.38 to 0.41) | 0.42 (0.38 to 0.48) | 0.38 (0.36 to 0.40) | 0.39 (0.31 to 0.48) | |
| conjugate gradients | 0.95 (0.82 to 0.99) | 0.90 (0.80 to 0.98) | 1.56 (1.44 to 1.93) | 0.88 (0.77 to 0.98) | |
| Cholesky | 0.54 (0.51 to 0.61) | 0.55 (0.47 to 0.74) | 1.37 (1.25 to 1.38) | 0.56 (0.48 to 0.67) | 1.54 (1.36 to 1.58) |

Pure kernels that hold the GIL for much of their time are slower on several workers than on one.
Sweeps and `map`s need little look-ahead. A factorisation does: with kernels that only sleep, Cholesky takes 2 to 17% longer
at the call than when pure. [The journal](kernels-at-the-call.md) has those runs.

### Passing a task that doesn't concern the node

```sh
ledgerline run --nodes 2 --workers 1 --save-every never --out out bench/python/skip.py && grep ns_ out/report.json
```

Each task has three tiles, picked at random from 78,400, and one number. The time is the script's CPU time, and includes
the loop and the indexing. Five runs, on a machine that was busy with other work:

| call | nanoseconds a task |
| --- | --- |
| `gemm(a[i, k], a[j, k], a[i, j], 0.5)` | 940 (520 to 1,060) |
| `gemm.map(a[rows, depths], a[cols, depths], a[rows, cols], 0.5)` | 30 (27 to 46) |

With nothing else running, the single call took 620 (540 to 920) in three runs.

### Running a small task

```sh
ledgerline run --nodes 1 --workers 1 --out out bench/python/own.py 8 2000
```

128,000 tasks, each two NumPy operations on 8 doubles, take 0.52 s (0.38 to 0.54): 4 µs a task, kernel included.

## Fault tests on separate machines

These ran on six virtual machines of one core each, or the five that were left, with the clients on another. A power loss
there drops unsynced writes. The judge found no promise broken in any of them.

| load | faults | outcome |
| --- | --- | --- |
| four modelers, with 108 runs of all kinds | 22 at random: power losses on one machine and on all, pauses, partitions one way and both, clock jumps, and a slow, lossy machine | 42 recoveries. Every run but those cancelled or meant to crash completed, and was right |
| a flood of 1,500 by 2,000 cells and 125,247 tasks, on 6 nodes | 14 of those kinds at random. Then a machine destroyed, a power loss on one, and one on all | 8 recoveries. It has the sequential bytes, and `tasks_saved` never fell |
| a ring on 10 nodes | one of five machines cut off | It saved again and completed while the machine was still cut off |
| the same, all on two machines | those two cut off from the other three for 55 s | The two computed to the end, and neither completed nor deleted anything. The three stalled, naming the tiles. It completed once they met again |
| the same, on five | an owner's machine and its backup's destroyed | It stalled and then failed with exit code 3, naming the tile, and left no result |

## The builds behind 0.3.0's figures

[The manual's figures](../docs/performance.md) come from ec5afe0 (AVX-512 on one machine, twelve machines, forty modelers), ee99912 (losses, 100 machines) and 76c694d (AVX2).
These give the same maps. Two later changes were not timed on a cluster: the [maps' predictor](around-the-steps.md), which should take about 1 GB from `region`'s 9.3, and
the [price of a reshard](shifting-shares.md). `region`'s runs took 1 s to start, 43 to 46 to compute, 27 to 32 to fetch and 3 to 4 to verify. Only 300 to 320 of its 700 workers were busy, and each
run shifted work off four or five slow machines. In one, the pace then rose from 1.9% to 3.6% a second, so a sooner shift is the next gain there.
