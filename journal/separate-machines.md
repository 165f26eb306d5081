# The full size, on separate machines

Until these runs, every machine had been a network namespace. The figures that stand are in
[the figures of the releases](release-figures.md#performance-on-separate-machines). This page has the way there.

| runs | build |
| --- | --- |
| the first floods, and `fennmoor` on 150 machines | 49192fe |
| the flood's scaling on 2-core machines | c3892bc |
| silent machines, and saves over the network | 5e2ea56 |
| the default interval on single 8-core machines | 12bb5b5 |
| all on 100 machines of 8 cores | 250b4bd |

## A rehearsal

I first ran 150 agents in namespaces, with a small program that held each packet for 1.5 ms. `fennmoor size=16384` and a
flood of 250 million cells both completed and verified. The timings said nothing. Shipping 130 MB to each agent through one
machine took 27 s, and at a load average of 370 the leader gave up on 46 machines at once. That run recovered by itself.

## `fennmoor` needed no change

The first full run took 248 s and was right. I had expected trouble from the hot rain tiles and from shipping the list.
Shipping, starting and filling took 7 s in all, and nodes were in tasks 82% of the time, with saves running half of it.

The bottleneck is the save: 160 GiB changes between any two, and a machine's share takes 14 s or more on these links. The
default interval would have given one or two saves, so the runs set 30 s. A loss then redoes up to an interval and a save's duration.
That added 17.5 s on two cores, and 8.8 s on eight, where a replaying node borrows its machine's idle cores.

After the first loss, the bytes sent to backups came to about one save more than committed or were abandoned for a known
reason. My reading is that the first save after the restart was cut before the replay had caught up, and was refused. I did not
confirm or change that.

## The flood: three bottlenecks

Milliseconds a step, for 4.2 million cells on each 2-core machine:

| step | 8 machines | 150 machines |
| --- | --- | --- |
| the first try | 12.4 | 19.2 |
| rims an eighth smaller, and compact patches | 13.8 (12.3-15.3) | 19.4 |
| the same, as one node of two workers on each machine | | 15.8 |

**Rim bytes** looked like the bottleneck. Missoula on 8 machines took 5.8 s on 2 nodes, 4.7 on 8 and 5.5 on 16, with kernels
busy 89%, 40% and 21% of the time. On the slowest of 150 machines, system time and time stolen by the host took about half of
the CPU. So rims and patches were changed (see `flood-placement.md`). The bytes between nodes fell from 1,042 to 844 GiB, and
by count those between machines fell by 42%. **The time did not move.** That was my wrong guess. The change stayed, since it
costs nothing and a thinner link would gain, but no run here shows a gain.

**The slowest machine** was the real one. As a control, all 150 machines ran the same 2,048² flood alone at the same moment,
with no network. They took from 8.0 to 20.4 s, with a median of 12.5. In the cluster run, a handful of machines had no idle
time, with 10 to 16% stolen by their hosts, while the median machine idled 40%. Which ones were slow changed from one minute to
the next, and once it was the registry's leader. So moving a node off the slowest would only expose the next, and I did
not build automatic moves.

**No spare core** made it worse. Four nodes on two cores put the tunnels' work in line with the kernels'. With six nodes on
eight cores, the same grid took 6.05 ms a step, and efficiency from 8 machines rose from 71% to 92%. The code was nearly the
same. The sizing guide had left one core in eight for the network, and now leaves one in four, which is what was measured.
One in eight was not tried.

What is left is **fetching**: 45 of the 118 s, for 10 GB through one client's link and onto its disk twice. The parts are
stored whole and then copied into the maps. Writing them into place as they arrive would save the second half, and compressing
them some of the first. After that, a node spends 38% of the time outside its kernel, which I did not break down.

0.1.0's figures for the flood, on 600 nodes unless the table says otherwise:

| | roomy | crowded | crowded, as 150 nodes of 2 workers |
| --- | --- | --- | --- |
| **seconds from submit to verified result** | **118** | 249 | 207 |
| to submit, and start the nodes | 2.6 | 3.9 | 3.8 |
| to compute | 61.3 | 194 | 158 |
| to store the results twice | 4.9 | 6 | 5 |
| to fetch 10 GB of maps | 45 | 41 | 37 |
| to verify | 4.6 | 4.0 | 3.8 |
| milliseconds a step | 6.13; a second run, 5.97 | 19.4 | 15.8 |
| saves, and seconds that the last took | 1, 5.2 | 4, 3.4 | 1, 10.1 |
| the most tile data in a node, MiB | 794 | 424 | 924 |

## The same flood in 0.2.0

The aim was 60 s. It takes 102, with no option set. Fetching fell from 45 s to 24, since the maps are compressed and stream into place. It did not
fall further because every cell is wet, so six maps still come to 8 GB. Computing rose from 61 s to 71: the full equations cost more than
one node a machine saves, and there are seven saves in place of one. I did not measure those three apart. To reach 60 s, the maps must arrive while
the flood still runs or be fewer, and the kernel must get nearer its roofline.

A destroyed machine adds 16 to 25 s, and 7 to 15% of the tasks are redone. That is far more than the hundredth that was lost, because all nodes
restart from the save to spread its work. The alternative, two nodes on one machine, halves the pace for the rest of the run. With 20 to 30 s
left the two should cost about the same, and I did not measure the second here. Moving one node's blocks without restarting the rest would beat both.

## Saves cost more over a network

On one machine the default interval costs 1 to 2%. On full 2-core machines it cost the flood 7.4%, and 2.4% with
`--recovery roll-back`. So most of it is not the saves but the rims that are kept for replay: a node's peak went from 75 to
338 MiB, and the rate was lower between saves too. The first five pairs cost 8 to 17%, and five later ones on the same machines
0 to 7%, which points at the first touch of a virtual machine's memory. Replay stayed the default, because on one machine
a loss costs about twice as much or more with roll-back. That was not timed on these machines.

A fixed interval of 4 s, which suits one machine, cost `basin` 44% here.

## Silence

A machine that loses all it sends costs the 4 s of `--silence`, and about 3 s more. The speed afterwards depends only on
whether free cores exist: about 1.0 with them, and 0.7 without, where two machines then run three nodes on two cores.
